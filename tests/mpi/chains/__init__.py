"""The parts of ../flush-chains.

plan      draws a chain from a seed
study     the folder that its jobs share, with their layout and programs
nodes     runs a job on nodes of its own, as the Slurm script would
slurm     runs a job under the Slurm script itself
faults    strikes a running job
play      takes a study through a plan, and writes down its history
history   what is written down
owed      works out which checkpoint a world must go on from
oracle    judges a history, and sees nothing else
"""
