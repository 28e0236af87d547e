# Where the time goes

## The question for a run on many machines

[The lab's run](lab-run.md) last ran at commit 656ed78, before the observer, contexts, fences, stores and studies. Does it
still reach 95% of its limit, and where does the rest go? One machine cannot answer: the run has 20,480 workers, each with a
tracer, and three logs of 41 GB. The smallest cluster that holds it has 11 machines for the services, and about 80 cores for the hosts.
