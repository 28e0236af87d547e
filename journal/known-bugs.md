# The known bugs of release 0.3.0

Each link leads to a bug's cause, fix and test. The README lists the open ones with their remedies.

| Id | Subject | Closed | Open | Note |
|---|---|---|---|---|
| K1 | Results of an interrupted check are discarded | [1](bugs/agreement/interrupted_check_replaces_saved_results.md) | | |
| K2 | `map` on a wiped origin | [1](bugs/python/python_map_on_wiped_origin_recomputes_job.md) | | |
| K3 | Loss of the only disk | [1](bugs/files/rollback_of_last_second_is_unreported.md) | | The loss itself is inherent |
| K4 | Loss of two disks | | | Inherent |
| K5 | Checks discard saved results | [1](bugs/files/failed_resume_replaces_saved_results.md), [2](bugs/files/input_audit_replaces_saved_results.md), [3](bugs/python/python_result_structure_discards_saved_results.md) | | |
| K6 | An origin without the results | [1](bugs/takeover/origin_cut_off_at_end_exits_without_results.md), [2](bugs/takeover/run_on_wiped_origin_recomputes_job.md) | [1](bugs/takeover/manual_run_before_replicas_recomputes_job.md) | |
| K7 | Copies and conflicts without the observer | [1](bugs/faults/unobserved_late_unit_runs_twice_at_once.md), [2](bugs/files/unobserved_units_read_each_others_file.md) | [1](bugs/files/conflict_without_observer_is_missed.md), [2](bugs/files/unobserved_conflict_by_rename_is_missed.md) | |
| K8 | Edits during an unobserved run | [1](bugs/files/unobserved_run_accepts_edit_of_named_input.md) | [1](bugs/files/unobserved_program_misses_edit_during_run.md) | |
| K9 | Unnamed inputs and sites without the observer | [1](bugs/files/unobserved_resume_misses_unnamed_input.md), [2](bugs/agreement/old_kernel_site_with_other_build_is_accepted.md) | [1](bugs/files/unobserved_resume_misses_partial_edit.md) | |
| K10 | SQLite's WAL | [1](bugs/files/sqlite_edit_in_wal_mode_is_missed.md) | | |
| K11 | A renamed directory | [1](bugs/files/renamed_directory_gives_other_units_values.md) | | |
| K12 | Stale outputs | [1](bugs/files/stale_output_of_previous_unit_is_saved.md) | | |
| K13 | Files that are only tested | [1](bugs/files/file_used_through_stat_is_no_input.md), [2](bugs/files/marker_created_during_run_is_missed.md) | [1](bugs/files/marker_created_during_run_with_side_effects_is_missed.md), [2](bugs/agreement/resume_with_side_effects_accepts_new_marker.md) | |
| K14 | Added inputs and side effects | [1](bugs/files/side_effects_hide_added_input.md) | | |
| K15 | Separate site directories | [1](bugs/files/conflict_between_site_directories_is_missed.md) | | |
| K16 | The observer's bounds | [1](bugs/files/observer_bounds_end_checks.md), [2](bugs/files/edit_of_later_open_file_is_missed.md) | | |
| K17 | Exempt files | [1](bugs/files/input_below_cache_directory_is_not_compared.md), [2](bugs/files/system_file_upgrade_during_run_is_missed.md), [3](bugs/files/directory_named_lock_hides_conflict.md) | | |
| K18 | Edits that keep the size and time | [1](bugs/files/large_input_with_same_time_is_not_compared.md), [2](bugs/files/member_inputs_with_same_time_are_not_compared.md) | | |
| K19 | The check's sample | [1](bugs/agreement/difference_outside_sample_is_accepted.md), [2](bugs/agreement/site_that_differs_in_later_units_is_accepted.md) | [1](bugs/agreement/site_that_differs_in_unchecked_units_is_accepted.md) | |
| K20 | Differences that only warn | [1](bugs/agreement/site_that_changes_a_word_is_accepted.md), [2](bugs/agreement/site_that_changes_one_field_is_accepted.md), [3](bugs/agreement/site_that_changes_output_file_is_accepted.md) | [1](bugs/agreement/site_that_changes_binary_file_is_accepted.md), [2](bugs/agreement/site_that_changes_word_beside_number_is_accepted.md), [3](bugs/agreement/site_that_changes_noisy_field_is_accepted.md) | |
| K21 | Skipped checks | [1](bugs/agreement/side_effects_disable_site_check.md), [2](bugs/agreement/long_units_disable_site_check.md), [3](bugs/agreement/continued_results_disable_site_check.md) | [1](bugs/agreement/resume_with_side_effects_accepts_changed_variable.md) | |
| K22 | Compiled settings of slow Python units | [1](bugs/python/slow_python_units_lose_compiled_setting.md), [2](bugs/python/slow_python_units_lose_later_compiled_setting.md) | [1](bugs/python/slow_pool_call_loses_later_compiled_setting.md) | |
| K23 | The order of sets | [1](bugs/python/python_workers_differ_in_set_order.md) | | |
| K24 | A model's incomplete restart file | | | Inherent |
| K25 | Mixed checkpoints | [1](bugs/checkpoints/checkpoint_mixes_versions_of_two_files.md) | [1](bugs/checkpoints/first_checkpoint_lacks_second_file.md), [2](bugs/checkpoints/checkpoint_lacks_row_of_growing_file.md), [3](bugs/checkpoints/checkpoint_ignores_variable_of_prolog.md) | |
| K26 | Truncated outputs | [1](bugs/faults/sigwait_saves_truncated_output.md), [2](bugs/faults/brief_quota_truncates_result.md) | [1](bugs/faults/brief_quota_of_other_process_truncates_result.md), [2](bugs/faults/unobserved_warning_read_by_sigwait_truncates_results.md) | |
| K27 | Text with two readings | [1](bugs/tables/text_with_two_exact_readings.md) | | Inherent without a declaration |
| K28 | A truncated Fortran record | [1](bugs/tables/truncated_fortran_record_in_other_byte_order.md) | | |
| K29 | The byte order of raw outputs | | | Inherent |
| K30 | A blank line in one column | [1](bugs/tables/blank_line_drops_member_of_one_column.md) | | |
| K31 | Members that read a base file | [1](bugs/files/later_members_read_base_file.md) | | |
| K32 | An acknowledged set-up message | [1](bugs/mpi/reissue_drops_acknowledged_setup.md) | [1](bugs/mpi/reissue_drops_setup_of_later_tasks.md) | |
| K33 | Reports of restarted workers | [1](bugs/mpi/reissue_report_is_used_before_refusal.md), [2](bugs/mpi/wrong_declaration_is_not_detected.md) | [1](bugs/mpi/reissue_report_beyond_archive_is_used.md) | |
| K34 | `MPI_BYTE` across ABIs | [1](bugs/api/byte_field_crosses_abis_unrefused.md), [2](bugs/mpi/wrong_declaration_is_not_detected.md) | | |
| K35 | A send after a revocation | [1](bugs/mpi/send_after_revocation_succeeds.md) | | See its journal file |
| K36 | NetCDF's fill value | [1](bugs/results/netcdf_integer_of_failed_unit_looks_like_data.md) | | |
| K37 | Status counters | [1](bugs/faults/site_counts_after_limit_are_proportional.md), [2](bugs/clusters/preflight_extrapolates_from_first_rows.md) | | Open, without a test: a master's crash loses the latest seconds of discarded and idle time |
| K38 | Traffic inside a site | | | The stated trust model |
| K39 | One key for all gateways | | | The stated trust model |
| K40 | A connection flood | [1](bugs/files/connection_flood_evicts_handshakes.md) | | |
| K41 | Removed files of a restarting rank | [1](bugs/mpi/reissue_removed_host_files_end_job.md) | | |
| K42 | Host losses as attempts | [1](bugs/mpi/reissue_host_losses_count_as_attempts.md) | | |
| K43 | Loss of the origin after `--append` | [1](bugs/revisions/origin_loss_after_append_stalls_job.md) | | |
| K44 | Hosts that outlive the job | [1](bugs/clusters/suspended_gateway_host_outlives_job.md) | [1](bugs/clusters/suspended_site_outlives_job.md) | |
| K45 | A gateway's hung disk | [1](bugs/faults/hung_gateway_disk_stalls_site.md), [2](bugs/faults/hung_disk_stalls_cut_off_site.md) | | |
| K46 | A start needs all holders | | | Inherent |
| K47 | A hung first master or rank 0 | [1](bugs/takeover/hung_first_master_is_not_replaced.md), [2](bugs/mpi/job_cannot_replace_a_rank_with_state.md) | | Inherent for rank 0 |
| K48 | No spare gateways | [1](bugs/agreement/site_with_public_addresses_has_no_spares.md) | | |
| K49 | A unit that always hangs | [1](bugs/faults/unit_that_always_hangs_blocks_job.md) | | Inherent without `unit_timeout` |
| K50 | Unlimited send buffers | [1](bugs/mpi/reissue_buffers_sends_without_limit.md) | | |
| K51 | Deaths of agents, and logouts | [1](bugs/files/logout_stops_job.md), [2](bugs/mpi/job_cannot_replace_a_rank_with_state.md) | | Inherent for ranks with state |
| K52 | The removal of a refused file | [1](bugs/files/removal_of_refused_file_is_refused.md) | | |
| K53 | An upgraded Pool on a wiped origin | [1](bugs/python/upgraded_run_is_refused_on_wiped_origin.md) | | |
| K54 | Refused builds of an unstable model | | | Not seen with [two other models](context-check.md#whole-table-runs-k54). SFINCS was not measured again |
| K55 | Appended rows with new files | [1](bugs/revisions/appended_rows_with_new_input_are_refused.md) | | |
| K56 | A copy before the first write | [1](bugs/files/copy_before_first_write_ends_run.md) | | |
| K57 | A growing file without a lock | | [1](bugs/files/read_of_growing_log_is_refused.md) | |
| K58 | `MPI_Unpack` of own bytes | | [1](bugs/mpi/unpack_refuses_own_bytes.md) | |
| K59 | Counted loops with requests | [1](bugs/mpi/reissue_counted_loop_duplicates_request.md) | | |
| K60 | A scenario that equals the mean | [1](bugs/tables/scenario_equal_to_mean_is_refused.md) | | |
| K61 | Outages fail valid units | [1](bugs/faults/short_outage_fails_valid_units.md) | [1](bugs/faults/long_outage_without_canary_fails_valid_units.md) | |
| K62 | A site without a gateway | | | Inherent |
| K63 | Unacknowledged results of a cut-off site | | | Inherent |
| K64 | A link that slows early | [1](bugs/faults/link_that_slows_early_causes_copies.md) | | |
| K65 | A leaked allocation | | [1](bugs/clusters/slurm_submit_host_failure_at_grant_leaks_allocation.md) | |
| K66 | Status 0 after the directory's removal | | | Did not reproduce |
| K67 | No final index | [1](bugs/files/uncommitted_record_prevents_final_index.md) | | |
| K68 | Variables discard checkpoints | [1](bugs/checkpoints/allocation_variable_discards_checkpoints.md), [2](bugs/checkpoints/full_checkpoint_store_refuses_new_units.md) | [1](bugs/checkpoints/unread_variable_discards_checkpoint.md) | |
| K69 | The re-issue bound | [1](bugs/faults/later_reissue_overtakes_earlier_one.md) | | |
| K70 | A repeated valid unit | [1](bugs/faults/crashes_repeat_short_valid_unit.md) | | |
| K71 | Recomputation after takeovers | [1](bugs/revisions/takeovers_recompute_saved_results.md) | | |
| K72 | A hung disk after reboots | [1](bugs/faults/hung_disk_after_reboots_stalls_job.md) | | |
| K73 | Many silent deaths | [1](bugs/faults/many_silent_deaths_stall_dispatcher.md) | | |
| K74 | Overlapping pauses | [1](bugs/faults/overlapping_pauses_repeat_units.md) | | |
| K75 | A restarted site | [1](bugs/faults/restarted_site_recomputes_saved_units.md) | | |
| K76 | Seeds that were not repeated | [1](bugs/faults/simulator_seeds_were_not_repeated.md) | | The audit's nine histories were not recorded |
| K77 | An edit after a master's restart | | | Did not reproduce |
| K78 | A race of writer marks | [1](bugs/files/concurrent_writers_miss_each_others_mark.md) | | Not tested on NFS |
| K79 | Late long members | | | Speed only |
| K80 | A port in use | [1](bugs/files/port_in_use_refuses_start.md) | | |
| K81 | Systems that never ran | [1](bugs/agreement/batch_variables_lack_check_against_manuals.md) | | They [still have not](../docs/internals/testing.md) |
| K82 | The long cut's race | [1](bugs/faults/long_cut_test_races_with_home_site.md) | | |
| K83 | A host that returns after the end | [1](bugs/takeover/origin_cut_off_at_end_exits_without_results.md) | | `test_takeover_history_whose_origin_returns_after_the_end` forces it |
| K84 | Timeouts at a load of 210 | | | [Unknown](restored-tests.md#failures-by-chance) |
| K85 | Three failures in 30 runs | | | [Explained](restored-tests.md#failures-by-chance) |
| K86 | Two failures under load | [1](bugs/faults/accounting_test_races_with_copy.md) | | That of `slurm_paused_job_requests_allocation` was not reproduced |
| K87 | Loosened checks | | | [Their outcomes](restored-tests.md) |
