from rig import Job, build, need, sleep

LOOP = r"""
#include <stdio.h>
#include <unistd.h>
#include <pset.h>
int main() {
  pset_process* me;
  pset_result met;
  setlinebuf(stdout);
  if (pset_attach(NULL, 20000, &me)) return 2;
  for (;;) {
    pset_status status = pset_rebuild(me, "all", 0, 0, PSET_FOREVER, &met);
    if (status == PSET_EVICTED) { printf("evicted: %s\n", pset_error_message()); pset_rejoin(me, PSET_FOREVER); continue; }
    if (status) { printf("failed: %s\n", pset_error_message()); sleep(1); continue; }
    printf("met %lu\n", pset_set_version(met.set));
    pset_state state;
    while ((state = pset_check(me, met.set)) == PSET_STATE_UNCHANGED) usleep(20000);
    if (state == PSET_STATE_OUT_OF_TOUCH) puts("out of touch");
    pset_result_clear(&met);
  }
}
"""


def start(nodes, **more):
    job = Job(nodes, f'[[set]]\nname = "all"\nranks = "0-{nodes - 1}"\n', **more)
    program = build("loop", LOOP)
    job.members = [node.run(program, PSET_RANK=node.number) for node in job.nodes]
    need(lambda: all(m.said("met") for m in job.members), 20, "the first meeting")
    sleep(3)
    return job
