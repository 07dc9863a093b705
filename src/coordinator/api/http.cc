#include "coordinator/api/http.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/json_limits.h"
#include "coordinator/common/encoding.h"

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;

constexpr int kMaxJsonDepth = 16;

std::string percent_decoded(std::string_view text) {
  std::string decoded;
  for (size_t i = 0; i < text.size(); ++i) {
    if (text[i] != '%') {
      decoded += text[i] == '+' ? ' ' : text[i];
      continue;
    }
    const auto byte = from_hex(text.substr(i + 1, 2));
    if (!byte || byte->size() != 1) throw Refusal(kBadRequest, "the query has a % without two hex digits");
    decoded += *byte;
    i += 2;
  }
  return decoded;
}

}  // namespace

Refusal current_refusal() {
  try {
    throw;
  } catch (const Refusal& refusal) {
    return refusal;
  } catch (const InputError& error) {
    return {kBadRequest, error.what()};
  } catch (const std::exception& error) {
    spdlog::error("a request failed: {}", error.what());
    return {kInternal, error.what()};
  }
}

std::string json_text(const json& value) {
  return value.dump(-1, ' ', false, json::error_handler_t::replace);
}

Response json_text_response(std::string text) {
  return {.content_type = "application/json", .body = std::move(text) + "\n"};
}

Response json_response(const json& body) { return json_text_response(json_text(body)); }

Response refusal_response(const Refusal& refusal) {
  json error = {{"code", refusal.kind.code}, {"message", refusal.what()}};
  if (refusal.index) error["index"] = *refusal.index;
  if (!refusal.keys.empty()) error["keys"] = refusal.keys;
  Response response = json_response({{"error", error}});
  response.status = refusal.kind.status;
  return response;
}

void parse_target(std::string_view target, Request& request) {
  const size_t mark = std::min(target.find('?'), target.size());
  request.path = target.substr(0, mark);
  for (size_t start = mark + 1; start < target.size();) {
    const std::string_view pair = target.substr(start, target.find('&', start) - start);
    start += pair.size() + 1;
    const size_t equals = pair.find('=');
    if (equals == std::string_view::npos || equals + 1 == pair.size()) continue;  // A form's empty field.
    const std::string name = percent_decoded(pair.substr(0, equals));
    if (!request.query.emplace(name, percent_decoded(pair.substr(equals + 1))).second) {
      throw Refusal(kBadRequest, fmt::format("the query gives {} twice", name));
    }
  }
}

json parse_body(const std::string& body, size_t max_bytes, size_t max_values) {
  if (body.size() > max_bytes)
    throw Refusal(kTooLarge, fmt::format("the body of this request may have {} MiB", max_bytes >> 20));
  if (const auto excess = json_excess(body, kMaxJsonDepth, max_values))
    throw Refusal(kTooLarge, "the body " + *excess);
  try {
    json object = json::parse(body);
    if (!object.is_object()) throw Refusal(kBadRequest, "the body must be a JSON object");
    return object;
  } catch (const json::exception& error) {
    throw Refusal(kBadRequest, fmt::format("the body is not JSON: {:.300}", error.what()));
  }
}

}  // namespace ringcheck::coordinator
