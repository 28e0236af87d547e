// The numbers in the arguments of a Pool's call, from which its duration is predicted.
#pragma once

#include "bindings/python/stored_call.h"
#include "ensemble/master/prediction/input_features.h"

namespace metacomm::python {

// Appends the integers and floats of a pickle of protocol 4 or 5 in order, and the elements of short buffers,
// taken for float64 arrays. It builds no object, and stops at an opcode that it does not know.
void AppendPickleFeatures(ByteView pickle, Features& features);

// `input` is a packed PoolInput.
void AppendCallFeatures(const CallDefinition& first_definition, ByteView input, Features& features);

}  // namespace metacomm::python
