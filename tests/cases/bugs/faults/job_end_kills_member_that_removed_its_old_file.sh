#!/bin/bash
# Each member removes its old file from a directory that all sites share, computes, and writes the file.
# A site is cut off, and begins one member's file after another site has saved it.
# Expected: the job ends, and every saved member has its complete file.
# CONTROL=1 does not cut the link.
# shellcheck disable=SC2016 # The model expands its variables.
source "$(dirname "$0")/../../lib/stale_execution.sh"

run_stale_execution 'rm -f $file'
