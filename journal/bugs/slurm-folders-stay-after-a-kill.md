# Open: a Slurm job can leave a launcher's folder

- **Found by** the check after each test in `tests/slurm`, in a model tester's cases.
- **Showed** in `/dev/shm` on another node, once after a shutdown of the first. Ten more runs of that case left none. The cause is not known.
