// Reads the fields of a request's JSON object. Every error is a Refusal that names the field.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/service_limits.h"
#include "scheduler/job.h"

namespace ringcheck::coordinator {

// Throws Refusal (kNotFound) unless the text could be a job's id.
JobId parse_job_id(const std::string& text);

// A field that is null counts as absent. The object must outlive this.
class Fields {
 public:
  // Refuses a field that is not `known`: a misspelt limit must not be ignored.
  Fields(const nlohmann::json& object, std::initializer_list<std::string_view> known);

  const nlohmann::json* find(const char* name) const;
  std::optional<std::string> text(const char* name, size_t max_bytes) const;
  std::optional<uint64_t> count(const char* name, uint64_t least, uint64_t most) const;
  std::optional<double> seconds(const char* name) const;
  std::optional<bool> flag(const char* name) const;

  // These must be present.
  const nlohmann::json& list(const char* name, size_t max_size) const;
  std::vector<std::string> texts(const char* name, size_t max_size) const;
  std::vector<JobId> job_ids(const char* name, size_t max_size) const;

 private:
  const nlohmann::json& object_;
};

}  // namespace ringcheck::coordinator
