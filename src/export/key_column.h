// The cells of a column that groups or joins rows are compared as text.
#pragma once

#include "base/range_set.h"
#include "table/input/member_table.h"

namespace metacomm {

// Throws kInvalidArgument if one of `rows` has no value in the column, or if two have one number in different
// spellings, unless it is a text column.
void CheckKeyColumn(const MemberTable& table, size_t column_index, const RangeSet& rows);

}  // namespace metacomm
