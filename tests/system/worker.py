"""A process for tests. It meets on "coupled" after each change, until the job ends.

With "end STATUS" rank 0 ends the job after the first meeting; with "leave STATUS" every member
leaves then, and exits with that status.
"""

import os
import sys

import pset


def work(me, then, status):
    while True:
        try:
            met = me.rebuild("coupled")
            if then == "leave":
                me.leave()
                return status
            if then == "end" and os.environ["PSET_RANK"] == "0":
                me.end(status, "as <b>planned</b>")
            while me.check(met.set) in (pset.State.UNCHANGED, pset.State.OUT_OF_TOUCH):
                me.wait()
        except pset.Evicted:
            me.rejoin()
        except (pset.NoQuorum, pset.Unreachable):
            continue


def main(then="stay", status="0"):
    try:
        return work(pset.attach(contact=f"contact-{os.environ['PSET_RANK']}"), then, int(status))
    except pset.Ended:
        return 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
