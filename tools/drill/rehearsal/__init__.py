"""Pretend machines on this one, and the outside world that does harm to them."""
