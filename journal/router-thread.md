# The router runs on its own thread

The router first shared the gateway's event loop. With 300 workers one round of that loop took tens of milliseconds,
longer than the 12 ms that the link's queue covers. Alone, the router moves 7.4 to 7.8 Gb/s on one core, so at the goal
of 5 Gb/s it would take two thirds of the thread that also serves the workers.

Calls and events now cross between the two loops in one batch per round.

| `benchmarks.suite gateway`, one gateway, compression off | Gb/s, three alternating runs | CPU per unit |
|---|---|---|
| one thread | 1.33, 1.68, 1.50 | 55 to 58 us |
| two threads | 1.35, 1.59, 1.86 | 53 to 62 us |

The machine had a load of 280 to 390 on 32 cores, so this shows only that the second thread costs no CPU. Its gain in
rate is not measured.

A wrong guess: with compression on, the first version doubled the CPU per unit (211 against 93 us). The cause was not the
thread. The encoder took bytes that waited for the router's thread as a sign of a slow link, and chose its most
expensive level. It now sees only what waits for the link.
