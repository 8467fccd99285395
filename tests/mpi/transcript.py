"""What the rigs' jobs share: a folder, and output to wait for."""

import contextlib
import os
import re
import tempfile
import threading
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BIN = Path(os.environ.get("PSET_BIN", ROOT / "build/bin")).resolve()
PATIENCE_S = 120


class Failed(Exception):
    """The job did not do what it should."""


class Transcript(contextlib.ExitStack):
    def __init__(self):
        super().__init__()
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="pset-")))
        self.lines = []
        self._open_outputs = 0
        self._news = threading.Condition()

    def follow(self, output):
        with self._news:
            self._open_outputs += 1
        threading.Thread(target=self._read, args=[output], daemon=True).start()

    def find(self, pattern):
        """The matches among the lines so far."""
        return [match for line in list(self.lines) if (match := re.search(pattern, line))]

    def await_lines(self, pattern, count=1, unless=None):
        """Fails at once at a line like `unless`."""
        def bad_lines():
            return self.find(unless) if unless else []

        with self._news:
            self._news.wait_for(lambda: not self._open_outputs or bad_lines()
                                or len(self.find(pattern)) >= count, PATIENCE_S)
        if bad := bad_lines():
            raise Failed(bad[0].string)
        if len(found := self.find(pattern)) < count:
            raise Failed(f"{len(found)} of {count} lines like {pattern!r} came")
        return found

    def await_last_line(self, patience_s):
        """Whether the output has ended within that time."""
        with self._news:
            return self._news.wait_for(lambda: not self._open_outputs, patience_s)

    def _read(self, output):
        with output:
            for line in output:
                with self._news:
                    self.lines.append(line.rstrip())
                    self._news.notify_all()
        with self._news:
            self._open_outputs -= 1
            self._news.notify_all()
