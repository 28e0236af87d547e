# Connection flood evicts handshakes

Class: security. Found by: review of the documents (K40).
Test: `ConnectionFloodDoesNotEvictASlowHandshake`, of `ConnectionTest` and `RouterTest`.

## Symptom

A peer without credentials opens over 512 connections to a link's port, or over 4,096 to a site's, during one handshake
of the job. That handshake is closed. A sustained flood keeps a slow link from connecting.

## Cause

A full listener dropped its oldest unfinished handshake, whoever had opened it.

## Fix

It drops the oldest of the largest group, by remote address and by whether the peer has named the job
(`HandshakeEviction`). A link's dialer names the job in its first TLS message, so a flood from the same address, as on a
shared host or through a relay, forms another group too.

## Cost

A full listener visits 512 entries for each new connection.
