"""Ways to forge a sound record so that it breaks one promise. Each module adds to the list."""
from forgeries import history, lives, meetings, partitions, rosters, versions
from forgeries.means import FORGERIES

__all__ = ["FORGERIES", "history", "lives", "meetings", "partitions", "rosters", "versions"]
