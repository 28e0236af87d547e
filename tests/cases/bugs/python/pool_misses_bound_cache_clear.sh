#!/bin/bash
# As pool_keeps_cleared_dict_cache.sh, but with functools.cache. The script has stored its cache_clear in a variable
# before the Pool's first call.
# Expected: 1 3 6, as in a serial loop, or a refusal before the script gets a wrong value.
# CONTROL=1 looks up cache_clear in each cycle.
FUNCTION_NAME=load_from_cache CLEAR_STATEMENT='clear_cache()' exec bash "$(dirname "$0")/pool_keeps_cleared_dict_cache.sh"
