// Field-wise serialization of message structs. A struct lists its members with METACOMM_FIELDS(a, b, ...);
// they are written in that order: integers, enumerations and durations as varints, doubles as 8 bytes,
// strings and containers with a varint count.
#pragma once

#include <bit>
#include <limits>
#include <map>
#include <optional>
#include <tuple>
#include <type_traits>

#include "base/byte_stream.h"
#include "base/clock.h"

#define METACOMM_FIELDS(...)                         \
  auto GetFields() { return std::tie(__VA_ARGS__); } \
  auto GetFields() const { return std::tie(__VA_ARGS__); }

namespace metacomm {

template <typename T>
void WriteValue(ByteWriter& writer, const T& value) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    writer.WriteVarint(static_cast<uint64_t>(value));
  } else if constexpr (std::is_same_v<T, double>) {
    writer.WriteFixed(std::bit_cast<uint64_t>(value));
  } else if constexpr (std::is_same_v<T, Duration>) {
    writer.WriteVarint(static_cast<uint64_t>(value.count()));
  } else if constexpr (std::is_same_v<T, std::string>) {
    writer.WriteString(value);
  } else if constexpr (std::is_same_v<T, SharedBytes>) {
    writer.WriteBlob(value);
  } else if constexpr (requires { value.Write(writer); }) {
    value.Write(writer);
  } else if constexpr (requires { value.GetFields(); }) {
    std::apply([&](const auto&... field) { (WriteValue(writer, field), ...); }, value.GetFields());
  } else if constexpr (requires { value.has_value(); }) {
    writer.WriteVarint(value.has_value());
    if (value) WriteValue(writer, *value);
  } else if constexpr (requires { value.second; }) {
    WriteValue(writer, value.first);
    WriteValue(writer, value.second);
  } else {
    writer.WriteVarint(value.size());
    for (const auto& element : value) WriteValue(writer, element);
  }
}

// `reader` reads from `source`, which SharedBytes fields then share. The receiver validates enumerations.
template <typename T>
void ReadValue(ByteReader& reader, const SharedBytes& source, T& value) {
  if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(reader.ReadVarint(std::numeric_limits<std::underlying_type_t<T>>::max()));
  } else if constexpr (std::is_integral_v<T>) {
    value =
        static_cast<T>(reader.ReadVarint(std::is_signed_v<T> ? UINT64_MAX : std::numeric_limits<T>::max()));
  } else if constexpr (std::is_same_v<T, double>) {
    value = std::bit_cast<double>(reader.ReadFixed<uint64_t>());
  } else if constexpr (std::is_same_v<T, Duration>) {
    value = Duration(static_cast<int64_t>(reader.ReadVarint()));
  } else if constexpr (std::is_same_v<T, std::string>) {
    value = reader.ReadString();
  } else if constexpr (std::is_same_v<T, SharedBytes>) {
    value = source.Slice(reader.ReadBlob());
  } else if constexpr (requires { T::Read(reader); }) {
    value = T::Read(reader);
  } else if constexpr (requires { value.GetFields(); }) {
    std::apply([&](auto&... field) { (ReadValue(reader, source, field), ...); }, value.GetFields());
  } else if constexpr (requires { value.has_value(); }) {
    if (reader.ReadVarint(1) != 0) ReadValue(reader, source, value.emplace());
  } else {
    for (uint64_t count = reader.ReadVarint(reader.remaining().size()); count > 0; --count) {
      if constexpr (requires { typename T::mapped_type; }) {
        typename T::key_type key{};
        ReadValue(reader, source, key);
        ReadValue(reader, source, value[key]);
      } else {
        typename T::value_type element{};
        ReadValue(reader, source, element);
        value.insert(value.end(), std::move(element));
      }
    }
  }
}

template <typename T>
Bytes Serialize(const T& value) {
  ByteWriter writer;
  WriteValue(writer, value);
  return writer.TakeBytes();
}

// Throws kProtocol if `bytes` is malformed.
template <typename T>
T Deserialize(const SharedBytes& bytes) {
  ByteReader reader(bytes);
  T value{};
  ReadValue(reader, bytes, value);
  return value;
}

}  // namespace metacomm
