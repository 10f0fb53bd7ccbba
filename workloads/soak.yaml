# Half an hour of random faults. Memory, disk, goroutines and open files are reported for each
# third of the run, and are level between the last two if nothing leaks.
extends: faults.yaml
name: soak
duration: 30m
