// The numbers of a unit's input from which its duration is predicted.
#pragma once

#include "datatype/type.h"

namespace metacomm {

constexpr size_t kMaxFeatureCount = 32;

// NaN stands for a missing value.
using Features = std::vector<float>;

// Returns the number in a cell of a table, or NaN.
float ParseFeature(std::string_view cell);

// Appends the scalars of `packed` in order, up to kMaxFeatureCount in all. A long array contributes its mean,
// and one of variable length also that length.
void AppendFeatures(const Type& type, ByteView packed, Features& features);

}  // namespace metacomm
