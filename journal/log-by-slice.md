# A full disk keeps the slices that are awaited

## The problem

In `pullers-fail.yaml` the newcomer went live at 1.61 to 1.65 times the scan's floor, where the goal is 1.4.
