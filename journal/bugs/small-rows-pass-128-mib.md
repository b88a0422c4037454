# The program's own pages took a puller past 128 MiB

**Found by** an independent model-run test, with slow consumers and no row over 4 KB.

**How it showed.** Three pullers of 128 MiB peaked at 142, 133 and 139.

**Cause.** At the peak 55 MiB were live, 16 garbage, 11 in half-empty spans and 15 the runtime's. The program's file had 46 resident, where the shares allow for 32.
The kernel maps the neighbours of each page that is touched, and start-up touches every package. A busy puller uses about 20 MiB of them.

**Fix.** A process that is within 24 MiB of its limit unmaps its program's pages, every 50 ms. They stay in the kernel's cache, which can reclaim them, and come back as minor faults.
An earlier trial of this had saved only 10 MiB. It must be repeated for as long as memory is short, since rare paths and their neighbours soon add up again.

| Run, once each | Before, in MiB | After |
|---|---|---|
| That test | 142, 133, 139 | 122, 109, 110 |
| The history check's seed 41072, with rows of 5 MiB | 172, on an older build | 118 |
| `cases/large-transactions-on-a-small-puller.yaml` | 122, for 7.4 s of CPU | 113, for 7.3 s |

| Not done | Why |
|---|---|
| Smaller shares at 128 MiB | They would lower the documented limits on definitions and requests |
| Less room for garbage | A puller that allocates 300 MB/s would do little but collect |

**What is not known.** A kernel that caches the file in huge pages maps 2 MiB at a touch, and gains less.

**Test.** `resident.TestCodeIsUnmappedOnlyNearTheLimit`.
