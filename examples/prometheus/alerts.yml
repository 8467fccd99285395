# Alert rules for one pset job. Test changes with: promtool test rules alerts_test.yml
# Each daemon reports what it knows, so facts about the whole job come from those that are in touch.
groups:
  - name: pset
    rules:
      - alert: PsetNoQuorum
        expr: max by (job) (pset_in_touch) == 0
        for: 1m
        annotations:
          summary: No daemon hears a quorum. pset status says what is missing.
      - alert: PsetRankVacant
        expr: max by (job) (pset_vacant_ranks and on (job, instance) pset_in_touch == 1) > 0
        for: 1m
        annotations:
          summary: A rank is vacant, so its sets cannot meet. pset status says why.
      - alert: PsetSetEmptied
        expr: max by (job) (pset_emptied_sets and on (job, instance) pset_in_touch == 1) > 0
        for: 1m
        annotations:
          summary: A set has no member left.
      - alert: PsetNoUsableSpare
        expr: max by (job) (pset_spare_processes and on (job, instance) pset_in_touch == 1) == 0
        for: 5m
        annotations:
          summary: The next death leaves a rank vacant.
      - alert: PsetMeetingStuck
        expr: max by (job) (pset_stuck_meetings and on (job, instance) pset_in_touch == 1) > 0
        for: 10m
        annotations:
          summary: A meeting stays open. pset status says for whom it waits.
      - alert: PsetMajorityAtRisk
        expr: >-
          max by (job) (pset_late_nodes / pset_roster_nodes and on (job, instance) pset_in_touch == 1)
          > 0.3
        for: 5m
        annotations:
          summary: Many nodes do not answer. Retire the dead ones.
      - alert: PsetNodeSlow
        expr: max by (job) (pset_slow_nodes and on (job, instance) pset_in_touch == 1) > 0
        for: 10m
        annotations:
          summary: A node is slower than the others. pset status says which, and why.
      - alert: PsetDiskFailing
        expr: pset_disk_failing == 1
        for: 1m
        annotations:
          summary: This node cannot write its log, and has no vote.
