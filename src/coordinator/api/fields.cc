#include "coordinator/api/fields.h"

#include <fmt/format.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "base/printable.h"
#include "coordinator/common/refusal.h"

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;

[[noreturn]] void refuse_field(const char* name, std::string_view wanted) {
  throw Refusal(kBadRequest, fmt::format("`{}` must be {}", name, wanted));
}

}  // namespace

JobId parse_job_id(const std::string& text) {
  JobId id = 0;
  std::from_chars(text.data(), text.data() + text.size(), id);
  if (std::to_string(id) != text) {
    throw Refusal(kNotFound, fmt::format("there is no job {}", printable(text.substr(0, 64))));
  }
  return id;
}

Fields::Fields(const json& object, std::initializer_list<std::string_view> known) : object_(object) {
  if (!object.is_object())
    throw Refusal(kBadRequest, fmt::format("expected an object with {}", fmt::join(known, ", ")));
  for (const auto& field : object.items()) {
    if (std::ranges::find(known, field.key()) != known.end()) continue;
    throw Refusal(kBadRequest, fmt::format("unknown field `{}`; the fields here are {}",
                                           printable(field.key().substr(0, 64)), fmt::join(known, ", ")));
  }
}

const json* Fields::find(const char* name) const {
  const auto found = object_.find(name);
  return found == object_.end() || found->is_null() ? nullptr : &*found;
}

std::optional<std::string> Fields::text(const char* name, size_t max_bytes) const {
  const json* value = find(name);
  if (value == nullptr) return std::nullopt;
  const auto* text = value->get_ptr<const std::string*>();
  if (text == nullptr || text->empty() || text->size() > max_bytes) {
    refuse_field(name, fmt::format("a string of 1 to {} bytes", max_bytes));
  }
  return *text;
}

std::optional<uint64_t> Fields::count(const char* name, uint64_t least, uint64_t most) const {
  const json* value = find(name);
  if (value == nullptr) return std::nullopt;
  if (!value->is_number_unsigned() || value->get<uint64_t>() < least || value->get<uint64_t>() > most) {
    refuse_field(name, fmt::format("a whole number from {} to {}", least, most));
  }
  return value->get<uint64_t>();
}

std::optional<double> Fields::seconds(const char* name) const {
  const json* value = find(name);
  if (value == nullptr) return std::nullopt;
  if (!value->is_number() || value->get<double>() < 0) refuse_field(name, "a number of seconds");
  return value->get<double>();
}

std::optional<bool> Fields::flag(const char* name) const {
  const json* value = find(name);
  if (value == nullptr) return std::nullopt;
  if (!value->is_boolean()) refuse_field(name, "true or false");
  return value->get<bool>();
}

const json& Fields::list(const char* name, size_t max_size) const {
  const json* value = find(name);
  if (value == nullptr || !value->is_array() || value->empty())
    refuse_field(name, "a list that is not empty");
  if (value->size() > max_size) {
    throw Refusal(kTooLarge, fmt::format("`{}` may list {} at most", name, max_size));
  }
  return *value;
}

std::vector<std::string> Fields::texts(const char* name, size_t max_size) const {
  const json& values = list(name, max_size);
  if (!std::all_of(values.begin(), values.end(), [](const json& value) { return value.is_string(); })) {
    refuse_field(name, "a list of strings");
  }
  return values.get<std::vector<std::string>>();
}

std::vector<JobId> Fields::job_ids(const char* name, size_t max_size) const {
  std::vector<JobId> ids;
  for (const std::string& text : texts(name, max_size)) ids.push_back(parse_job_id(text));
  return ids;
}

}  // namespace ringcheck::coordinator
