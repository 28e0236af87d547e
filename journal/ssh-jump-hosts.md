# Reaching hosts through a jump host

## Problem

`ssh -J` starts a second ssh for the jump host, and passes it only `-F` and `-v`. `-oBatchMode=yes` did not reach it, so
one start with a rejected key made 172 failed password logins. Each host also had its own connection to the jump host,
whose sshd drops some beyond 10 concurrent handshakes.

## Options

The first three were rejected by reasoning and not built.

| Option | Outcome |
|---|---|
| `SSH_ASKPASS=/bin/false` | ssh then tries an empty password, which still counts as a failure. |
| A generated `-F` file that includes the user's | Misses `ProxyCommand ssh -W ...`, and overrides the `-F` of a wrapper script. |
| Rewrite the jump as an explicit `ProxyCommand` | ssh refuses that together with `-J`. |
| A link named `ssh` to the metacomm executable, first on the `PATH` of ssh | Chosen. It sees every inner ssh, and adds `BatchMode` and a shared connection. |

A site first gets one connection. That bounds the rejections, and creates the shared connection before the other hosts
race for it. The limit doubles every 3 s, so that a dead first host delays the site by only that long.
