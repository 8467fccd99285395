#!/usr/bin/env python3
"""PyTorch's data-parallel training under the launcher, in place of torchrun. It needs no MPI.

    pset run --mpi --nodes 3 --spare-nodes 1 --layout one_loop.toml --restart-on 1 -- ./train.py

With --restart-on 1 an exception restarts the world. On GPUs, add --gpus-per-rank 1.
"""

import os
import subprocess
from pathlib import Path

import torch  # type: ignore[import]
from torch import distributed as dist

STEPS, STEPS_BETWEEN_CHECKPOINTS = 2000, 100

rank, size = int(os.environ["PSET_WORLD_RANK"]), int(os.environ["PSET_WORLD_SIZE"])
root = "tcp://{PSET_ROOT_ADDRESS}:{PSET_ROOT_PORT}".format_map(os.environ)
device, backend = ("cuda", "nccl") if torch.cuda.is_available() else ("cpu", "gloo")
dist.init_process_group(backend, init_method=root, rank=rank, world_size=size)

torch.manual_seed(0)
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(64, 1, bias=False).to(device))
optimizer = torch.optim.SGD(model.parameters(), lr=0.001)
done = int(os.environ.get("PSET_CHECKPOINT", 0))
if done:
    model.load_state_dict(torch.load(f"step-{done}.pt"))
if rank == 0:
    print(f"training from step {done}")

for step in range(done + 1, STEPS + 1):
    torch.manual_seed(step * size + rank)  # a step that is redone has the same data
    batch = torch.randn(32, 64, device=device)
    loss = (model(batch).squeeze() - batch.sum(1)).square().mean()
    optimizer.zero_grad()
    loss.backward()
    optimizer.step()
    if rank == 0 and step % STEPS_BETWEEN_CHECKPOINTS == 0:
        draft = Path(f"draft-{os.environ['PSET_STAMP']}.pt")
        with draft.open("wb") as file:
            torch.save(model.state_dict(), file)
            file.flush()
            os.fsync(file)
        draft.rename(f"step-{step}.pt")
        subprocess.run(["pset", "checkpoint", str(step)], check=True)

if rank == 0:
    print(f"the weights sum to {model.module.weight.double().sum().item()!r}")
dist.destroy_process_group()
