#include "bindings/record_api.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "bindings/api_error.h"
#include "datatype/precision.h"
#include "mpi/datatype/datatype.h"
#include "store/stored_field.h"

namespace metacomm {
namespace {

// `type` is that of the field `name` of a new record.
void CheckInnerStores(const char* name, const Type& type) {
  if (type.element()) return CheckInnerStores(name, *type.element());
  for (const Field& field : type.fields()) {
    if (GetStorePolicy(field) == StorePolicy::kMaster) continue;
    throw Error(
        ErrorCode::kInvalidArgument,
        fmt::format("field {0}.{1} has a store, but only a field of the outermost record can stay at its "
                    "site; set the store of {0} instead",
                    name, field.name));
  }
}

static_assert(sizeof(mc_array) == sizeof(VariableArray) &&
              offsetof(mc_array, length) == offsetof(VariableArray, length));

// Rebuilds `record_type` after `change` has modified one of its fields.
template <typename Change>
int ChangeField(MPI_Datatype record_type, const char* field_name, const Change& change) {
  CheckNotNull(field_name, "field_name");
  mpi::Datatype& datatype = *mpi::GetDatatypeTable().Get(record_type);
  std::vector<MemoryField> fields = datatype.memory_type()->fields();
  const auto field = std::ranges::find(fields, std::string_view(field_name), &MemoryField::name);
  if (field == fields.end() || datatype.predefined_handle() != MPI_DATATYPE_NULL) {
    throw Error(ErrorCode::kNotFound, std::string("record_type has no field named ") + field_name);
  }
  change(*field);
  datatype.SetMemoryType(MemoryType::MakeRecord(datatype.memory_type()->extent(), std::move(fields)));
  return MC_SUCCESS;
}

void ReshapeField(MemoryField& field, std::vector<uint64_t> shape) {
  const bool is_array = field.type->kind() == MemoryType::Kind::kStrided;
  const uint64_t product = std::accumulate(shape.begin(), shape.end(), uint64_t{1}, std::multiplies());
  MemoryTypePtr reshaped =
      MemoryType::MakeArray(is_array ? field.type->element() : field.type, std::move(shape));
  const uint64_t count = is_array ? field.type->element_count() : 1;
  if (field.type->kind() == MemoryType::Kind::kVariableArray || product != count ||
      reshaped->extent() != field.type->extent()) {
    throw Error(ErrorCode::kInvalidArgument, "field " + field.name + ": the product of shape is " +
                                                 std::to_string(product) +
                                                 ", which is not the field's count");
  }
  field.type = std::move(reshaped);
}

}  // namespace

MemoryTypePtr MakeFieldType(MPI_Datatype type, size_t count, const std::string& parameter) {
  try {
    const MemoryTypePtr& element = mpi::GetDatatypeTable().Get(type)->memory_type();
    if (count == 0) throw Error(ErrorCode::kInvalidArgument, "count is 0; a scalar has count 1");
    if (count == MC_VARIABLE_LENGTH) return MemoryType::MakeVariableArray(element);
    return count == 1 ? element : MemoryType::MakeArray(element, {count});
  } catch (const std::runtime_error& error) {
    throw Error(ErrorCode::kInvalidArgument, parameter + ": " + error.what());
  }
}

}  // namespace metacomm

using namespace metacomm;

int mc_create_record_type(size_t record_size, const mc_field* fields, size_t field_count,
                          MPI_Datatype* record_type) {
  return GuardApiCall([&] {
    CheckNotNull(fields, "fields");
    CheckNotNull(record_type, "record_type");
    std::vector<MemoryField> memory_fields;
    for (const mc_field& field : std::span(fields, field_count)) {
      if (field.name == nullptr || *field.name == '\0') {
        throw Error(ErrorCode::kInvalidArgument,
                    "fields[" + std::to_string(&field - fields) + "].name is NULL or empty");
      }
      memory_fields.push_back({field.name, static_cast<int64_t>(field.offset),
                               MakeFieldType(field.type, field.count, std::string("field ") + field.name)});
      CheckInnerStores(field.name, *memory_fields.back().type->packed_type());
    }
    auto datatype =
        std::make_shared<mpi::Datatype>(MemoryType::MakeRecord(record_size, std::move(memory_fields)));
    datatype->Commit();
    *record_type = mpi::GetDatatypeTable().Insert(std::move(datatype));
    return MC_SUCCESS;
  });
}

int mc_set_field_shape(MPI_Datatype record_type, const char* field_name, const size_t* shape,
                       size_t dimension_count) {
  return GuardApiCall([&] {
    CheckNotNull(shape, "shape");
    return ChangeField(record_type, field_name,
                       [&](MemoryField& field) { ReshapeField(field, {shape, shape + dimension_count}); });
  });
}

int mc_set_field_units(MPI_Datatype record_type, const char* field_name, const char* units) {
  return GuardApiCall([&] {
    CheckNotNull(units, "units");
    return ChangeField(record_type, field_name, [&](MemoryField& field) { field.units = units; });
  });
}

int mc_set_field_precision(MPI_Datatype record_type, const char* field_name, double step) {
  return GuardApiCall([&] {
    if (!IsValidPrecision(step))
      throw Error(ErrorCode::kInvalidArgument, "step must be from 1e-200 to 1e200");
    return ChangeField(record_type, field_name, [&](MemoryField& field) { field.precision = step; });
  });
}

int mc_set_field_store(MPI_Datatype record_type, const char* field_name, const char* store) {
  return GuardApiCall([&] {
    CheckNotNull(store, "store");
    return ChangeField(record_type, field_name, [&](MemoryField& field) {
      Field packed_field{field.name, field.type->packed_type()};
      DeclareStorePolicy(packed_field, store);
      field.attributes = packed_field.attributes;
    });
  });
}
