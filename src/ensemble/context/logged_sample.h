// The sample of a saved result that may have stored fields.
#pragma once

#include "ensemble/context/value_sample.h"

namespace metacomm {

class BlobReader;

// As SampleValues of the result as it was computed. The stored fields that are gone, or all without `reader`,
// are marked as omitted. Throws BlobUnavailable if their site is out of reach.
ValueSample SampleLoggedResult(const TypePtr& type, ByteView packed, const ResultFileDecoder& decode_file,
                               BlobReader* reader);
void RemoveOmittedFields(const ValueSample& reference, ValueSample& sample);

}  // namespace metacomm
