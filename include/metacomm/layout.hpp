// Part of metacomm.hpp: copies C++ values to and from the C layouts that metacomm.h can describe.
#ifndef METACOMM_LAYOUT_HPP
#define METACOMM_LAYOUT_HPP

#include <algorithm>
#include <array>
#include <complex>
#include <cstddef>
#include <cstring>
#include <sstream>
#include <stdexcept>
#include <string>
#include <tuple>
#include <type_traits>
#include <utility>
#include <vector>

#include "../metacomm.h"

namespace mc {

class Error : public std::runtime_error {
 public:
  Error(int code, const std::string& message) : std::runtime_error(message), code_(code) {}
  // An MC_ERR_ code.
  int code() const { return code_; }

 private:
  int code_;
};

namespace detail {

inline void Check(int status) {
  if (status != MC_SUCCESS) throw Error(status, mc_get_last_error());
}

// As in mc_field, with the shape of a fixed array.
struct FieldType {
  MPI_Datatype element = MPI_DATATYPE_NULL;
  size_t count = 1;
  std::vector<size_t> shape = {};
};

constexpr size_t RoundUp(size_t size, size_t alignment) {
  return (size + alignment - 1) / alignment * alignment;
}

template <typename T>
constexpr MPI_Datatype GetScalarDatatype() {
  if (std::is_same_v<T, bool>) return MPI_C_BOOL;
  if (std::is_same_v<T, char>) return MPI_CHAR;
  if (std::is_same_v<T, float>) return MPI_FLOAT;
  if (std::is_same_v<T, double>) return MPI_DOUBLE;
  if (std::is_same_v<T, long double>) return MPI_LONG_DOUBLE;
  if (std::is_same_v<T, std::complex<float>>) return MPI_C_FLOAT_COMPLEX;
  if (std::is_same_v<T, std::complex<double>>) return MPI_C_DOUBLE_COMPLEX;
  if (std::is_same_v<T, std::complex<long double>>) return MPI_C_LONG_DOUBLE_COMPLEX;
  if constexpr (std::is_enum_v<T>) return GetScalarDatatype<std::underlying_type_t<T>>();
  if (!std::is_integral_v<T> || sizeof(T) > 8) return MPI_DATATYPE_NULL;
  // The handles of each signedness are in the order of their sizes.
  return (std::is_signed_v<T> ? MPI_INT8_T : MPI_UINT8_T) + (sizeof(T) == 8 ? 3 : sizeof(T) / 2);
}

// Each specialization has the size and alignment of the C layout, Describe, Store and Load. This is for
// scalars.
template <typename T, typename = void>
struct Layout {
  static_assert(GetScalarDatatype<T>() != MPI_DATATYPE_NULL, "unsupported type; a struct needs MC_FIELDS");
  static constexpr size_t kSize = sizeof(T), kAlignment = alignof(T);

  static FieldType Describe() { return {GetScalarDatatype<T>()}; }
  static void Store(const T& value, char* memory) { std::memcpy(memory, &value, kSize); }
  static void Load(const char* memory, T& value) { std::memcpy(&value, memory, kSize); }
};

inline MPI_Datatype CreateRecordType(size_t size, const std::vector<std::string>& names,
                                     const std::vector<size_t>& offsets,
                                     const std::vector<FieldType>& types) {
  std::vector<mc_field> fields(types.size());
  for (size_t index = 0; index < fields.size(); ++index) {
    fields[index] = {names.at(index).c_str(), offsets[index], types[index].element, types[index].count};
  }
  MPI_Datatype record = MPI_DATATYPE_NULL;
  Check(mc_create_record_type(size, fields.data(), fields.size(), &record));
  for (size_t index = 0; index < fields.size(); ++index) {
    const std::vector<size_t>& shape = types[index].shape;
    if (shape.size() > 1) Check(mc_set_field_shape(record, fields[index].name, shape.data(), shape.size()));
  }
  return record;
}

// An array is described as a record with the one field "value".
template <typename T>
MPI_Datatype GetDatatype() {
  static const MPI_Datatype datatype = [] {
    const FieldType type = Layout<T>::Describe();
    return type.count == 1 ? type.element : CreateRecordType(Layout<T>::kSize, {"value"}, {0}, {type});
  }();
  return datatype;
}

template <typename Element, size_t kCount>
struct FixedArrayLayout {
  static constexpr size_t kSize = kCount * Layout<Element>::kSize, kAlignment = Layout<Element>::kAlignment;

  static FieldType Describe() {
    FieldType type = Layout<Element>::Describe();
    if (type.count == MC_VARIABLE_LENGTH) type = {GetDatatype<Element>()};
    type.count *= kCount;
    type.shape.insert(type.shape.begin(), kCount);
    return type;
  }
  template <typename Array>
  static void Store(const Array& array, char* memory) {
    for (size_t index = 0; index < kCount; ++index) {
      Layout<Element>::Store(array[index], memory + index * Layout<Element>::kSize);
    }
  }
  template <typename Array>
  static void Load(const char* memory, Array& array) {
    for (size_t index = 0; index < kCount; ++index) {
      Layout<Element>::Load(memory + index * Layout<Element>::kSize, array[index]);
    }
  }
};

template <typename Element, size_t kCount>
struct Layout<Element[kCount]> : FixedArrayLayout<Element, kCount> {};
template <typename Element, size_t kCount>
struct Layout<std::array<Element, kCount>> : FixedArrayLayout<Element, kCount> {};

// Owns the arrays that its thread stores while it exists. Those of mc_allocate last until the callback
// returns.
class TemporaryArrays {
 public:
  TemporaryArrays() { GetCurrent() = this; }
  TemporaryArrays(const TemporaryArrays&) = delete;
  ~TemporaryArrays() { GetCurrent() = nullptr; }

  static void* Allocate(size_t size) {
    if (GetCurrent() == nullptr) return mc_allocate(size);
    return GetCurrent()->blocks_.emplace_back(size + sizeof(std::max_align_t)).data();
  }

 private:
  static TemporaryArrays*& GetCurrent() {
    thread_local TemporaryArrays* current = nullptr;
    return current;
  }

  std::vector<std::vector<unsigned char>> blocks_;  // operator new aligns each for any scalar.
};

template <typename Container>
struct VariableArrayLayout {
  using Element = typename Container::value_type;
  static_assert(!std::is_same_v<Element, bool>, "use std::vector<uint8_t> instead of std::vector<bool>");
  static constexpr size_t kSize = sizeof(mc_array), kAlignment = alignof(mc_array);

  static FieldType Describe() { return {GetDatatype<Element>(), MC_VARIABLE_LENGTH}; }
  static void Store(const Container& container, char* memory) {
    const mc_array array = {TemporaryArrays::Allocate(container.size() * Layout<Element>::kSize),
                            container.size()};
    if (array.data == nullptr && array.length > 0) throw std::bad_alloc();
    for (size_t index = 0; index < array.length; ++index) {
      Layout<Element>::Store(container[index],
                             static_cast<char*>(array.data) + index * Layout<Element>::kSize);
    }
    std::memcpy(memory, &array, kSize);
  }
  static void Load(const char* memory, Container& container) {
    mc_array array;
    std::memcpy(&array, memory, kSize);
    container.resize(array.length);
    for (size_t index = 0; index < array.length; ++index) {
      Layout<Element>::Load(static_cast<char*>(array.data) + index * Layout<Element>::kSize,
                            container[index]);
    }
  }
};

template <typename Element>
struct Layout<std::vector<Element>> : VariableArrayLayout<std::vector<Element>> {};
template <>
struct Layout<std::string> : VariableArrayLayout<std::string> {};

// Initializes a member of any type, in an unevaluated operand.
template <size_t Index>
struct AnyValue {
  template <typename T>
  operator T() const;  // NOLINT(google-explicit-constructor)
};

// Whether the aggregate `Record` has a member for each of `Indices`.
template <typename Record, typename Indices, typename = void>
struct HasMemberCount : std::false_type {};
template <typename Record, size_t... Indices>
struct HasMemberCount<Record, std::index_sequence<Indices...>,
                      std::void_t<decltype(Record{{AnyValue<Indices>()}...})>> : std::is_aggregate<Record> {};

template <typename Record, typename References>
struct RecordLayout;

template <typename Record, typename... Members>
struct RecordLayout<Record, std::tuple<Members&...>> {
  static_assert(!Record::kMcListsAllMembers || sizeof(Record) == (sizeof(Members) + ...) ||
                    !HasMemberCount<Record, std::make_index_sequence<sizeof...(Members) + 1>>::value,
                "MC_FIELDS omits a member, which would not be saved; list it, or write MC_SELECTED_FIELDS");

  // The offsets of the members, then the end of the last.
  static constexpr std::array<size_t, sizeof...(Members) + 1> kOffsets = [] {
    std::array<size_t, sizeof...(Members) + 1> offsets = {};
    size_t index = 0;
    ((offsets[index] = RoundUp(offsets[index], Layout<Members>::kAlignment),
      offsets[index + 1] = offsets[index] + Layout<Members>::kSize, ++index),
     ...);
    return offsets;
  }();
  static constexpr size_t kAlignment = std::max({Layout<Members>::kAlignment...});
  static constexpr size_t kSize = RoundUp(kOffsets.back(), kAlignment);

  static FieldType Describe() {
    static const MPI_Datatype datatype = [] {
      std::vector<std::string> names;
      std::istringstream list(Record::kMcFieldNames);
      for (std::string name; std::getline(list >> std::ws, name, ',');)
        names.push_back(name.substr(0, name.find(' ')));
      return CreateRecordType(kSize, names, {kOffsets.begin(), kOffsets.end()},
                              {Layout<Members>::Describe()...});
    }();
    return {datatype};
  }
  static void Store(const Record& record, char* memory) {
    size_t index = 0;
    std::apply(
        [&](const Members&... members) {
          (Layout<Members>::Store(members, memory + kOffsets[index++]), ...);
        },
        record.GetMcFields());
  }
  static void Load(const char* memory, Record& record) {
    size_t index = 0;
    std::apply(
        [&](Members&... members) { (Layout<Members>::Load(memory + kOffsets[index++], members), ...); },
        record.GetMcFields());
  }
};

template <typename Record>
struct Layout<Record, std::void_t<decltype(Record::kMcFieldNames)>>
    : RecordLayout<Record, decltype(std::declval<Record&>().GetMcFields())> {};

template <typename T>
void StoreValue(const T& value, void* memory) {
  Layout<T>::Store(value, static_cast<char*>(memory));
}

template <typename T>
T LoadValue(const void* memory) {
  T value{};
  Layout<T>::Load(static_cast<const char*>(memory), value);
  return value;
}

}  // namespace detail
}  // namespace mc

#endif  // METACOMM_LAYOUT_HPP
