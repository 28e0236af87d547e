# The basin study at its full size

## The question for a run on many machines

No study has run with more than 48 workers. Does a million events in four stages reach 90% of its limit on 640 hosts of 32 workers, and if not, which thread,
disk or rule stands in the way? One machine cannot answer. Each worker has a tracer and a reaper for each stage, so the run has 140,000 processes, and starts 2,600
members a second. Its three stores need disks of their own.
