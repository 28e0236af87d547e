#pragma once

#include "bindings/python/stored_call.h"

namespace metacomm::python {

// Whether a Pool's first call stands for the stored first call, which a new revision would then replace, with
// the saved results and the rows of its logged calls. Otherwise it is a call of its own, like any later one.
bool IsVersionOfFirstCall(const std::string& output_directory, const StoredCall& call);

}  // namespace metacomm::python
