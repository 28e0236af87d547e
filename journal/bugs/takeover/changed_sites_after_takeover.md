# Changed sites after takeover

Class: lost data. Found by: work on the code (as a combination of other cases).
Test: `tests/cases/bugs/takeover/changed_sites_after_takeover.sh`.

It joins the triggers of [added_host_hides_replicas](added_host_hides_replicas.md),
[removed_site_shifts_provenance](removed_site_shifts_provenance.md) and
[limit_on_copy_ends_original](limit_on_copy_ends_original.md), which have the causes and fixes. It also shows that a
resume does not wait for a removed site that had units.
