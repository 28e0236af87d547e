# Power loss on real disks

## The question

Do stored fields, partial summaries, the compressed log with its `.checked` notes and planner index, and the compressed spool keep every acknowledged
result through a real loss of unsynced writes? Killing processes on one machine cannot show that, since the page cache survives, and the simulators see only
the files that go through `FileSystem`. It takes separate machines whose disks drop unsynced writes: 7, for a master, two replicas and two sites.
