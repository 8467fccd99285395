# The jobs "ill" and "split" are in trouble. In "well", a node that is cut off has stale bad news.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'pset_in_touch{job="well", instance="a"}', values: 1x20}
      - {series: 'pset_vacant_ranks{job="well", instance="a"}', values: 0x20}
      - {series: 'pset_emptied_sets{job="well", instance="a"}', values: 0x20}
      - {series: 'pset_spare_processes{job="well", instance="a"}', values: 3x20}
      - {series: 'pset_stuck_meetings{job="well", instance="a"}', values: 0x20}
      - {series: 'pset_late_nodes{job="well", instance="a"}', values: 1x20}
      - {series: 'pset_roster_nodes{job="well", instance="a"}', values: 10x20}
      - {series: 'pset_disk_failing{job="well", instance="a"}', values: 0x20}
      - {series: 'pset_in_touch{job="well", instance="b"}', values: 0x20}
      - {series: 'pset_vacant_ranks{job="well", instance="b"}', values: 2x20}
      - {series: 'pset_emptied_sets{job="well", instance="b"}', values: 1x20}
      - {series: 'pset_spare_processes{job="well", instance="b"}', values: 0x20}
      - {series: 'pset_stuck_meetings{job="well", instance="b"}', values: 1x20}
      - {series: 'pset_slow_nodes{job="well", instance="b"}', values: 1x20}
      - {series: 'pset_late_nodes{job="well", instance="b"}', values: 4x20}
      - {series: 'pset_roster_nodes{job="well", instance="b"}', values: 10x20}
      - {series: 'pset_in_touch{job="ill", instance="c"}', values: 1x20}
      - {series: 'pset_disk_failing{job="ill", instance="c"}', values: 1x20}
      - {series: 'pset_vacant_ranks{job="ill", instance="c"}', values: 2x20}
      - {series: 'pset_emptied_sets{job="ill", instance="c"}', values: 1x20}
      - {series: 'pset_spare_processes{job="ill", instance="c"}', values: 0x20}
      - {series: 'pset_stuck_meetings{job="ill", instance="c"}', values: 1x20}
      - {series: 'pset_slow_nodes{job="ill", instance="c"}', values: 1x20}
      - {series: 'pset_late_nodes{job="ill", instance="c"}', values: 4x20}
      - {series: 'pset_roster_nodes{job="ill", instance="c"}', values: 10x20}
      - {series: 'pset_in_touch{job="split", instance="d"}', values: 0x20}
    alert_rule_test:
      - alertname: PsetNoQuorum
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: split}
            exp_annotations:
              summary: No daemon hears a quorum. pset status says what is missing.
      - alertname: PsetRankVacant
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: ill}
            exp_annotations:
              summary: A rank is vacant, so its sets cannot meet. pset status says why.
      - alertname: PsetSetEmptied
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: ill}
            exp_annotations:
              summary: A set has no member left.
      - alertname: PsetNoUsableSpare
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: ill}
            exp_annotations:
              summary: The next death leaves a rank vacant.
      - alertname: PsetMeetingStuck
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: ill}
            exp_annotations:
              summary: A meeting stays open. pset status says for whom it waits.
      - alertname: PsetMajorityAtRisk
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: ill}
            exp_annotations:
              summary: Many nodes do not answer. Retire the dead ones.
      - alertname: PsetNodeSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: ill}
            exp_annotations:
              summary: A node is slower than the others. pset status says which, and why.
      - alertname: PsetDiskFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: ill, instance: c}
            exp_annotations:
              summary: This node cannot write its log, and has no vote.
