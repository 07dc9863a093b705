// A child's reply to a request, which all in the process that hold the same request share. Thread-safe.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "job/child_process.h"

namespace ringcheck {

class SharedReply {
 public:
  static std::shared_ptr<SharedReply> to(std::string what, std::string request);
  SharedReply(std::string what, std::string request) : what_(std::move(what)), request_(std::move(request)) {}

  // As call_child(). If another is calling already it waits, and then calls only if that one has failed.
  // The child is sent what `brief_of` makes of the request, which may add only what changes no reply.
  std::string get(const ChildControl& control, std::string (*brief_of)(const std::string& request));

 private:
  void end_call(std::optional<std::string> reply);

  const std::string what_;
  const std::string request_;
  std::mutex mutex_;
  std::condition_variable_any call_ended_;
  bool calling_ = false;
  std::optional<std::string> reply_;
};

}  // namespace ringcheck
