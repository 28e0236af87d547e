# Site with public addresses has no spares

Class: crash or hang. Found by: review of the documents (K48).
Test: `test_spare_of_a_site_with_public_addresses_serves_another_site` in `tests/test_lost_roles.py`.

## Symptom

A site with `public_addresses` stops when its gateways' hosts are lost.

## Cause

It had no spares, because other sites might not reach them.

## Fix

It has them. They are dialled at the single public address, at further ones of the list, or else at their hosts. One
that cannot be dialled still serves its own site.

## Cost

None.
