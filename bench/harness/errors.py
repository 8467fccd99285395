"""The two ways in which a run goes wrong."""


class BadInput(Exception):
    """The command line, or a file that it names, is wrong. Nothing has run."""


class Failure(Exception):
    """The system under test failed or gave a wrong answer. The others still run."""
