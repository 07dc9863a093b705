#include "job/shared_reply.h"

#include <map>
#include <utility>

namespace ringcheck {

std::shared_ptr<SharedReply> SharedReply::to(std::string what, std::string request) {
  static auto* const held = new std::map<std::string, std::weak_ptr<SharedReply>>;  // Outlives every thread.
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  std::erase_if(*held, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<SharedReply>& known = (*held)[request];
  std::shared_ptr<SharedReply> reply = known.lock();
  if (reply == nullptr) known = reply = std::make_shared<SharedReply>(std::move(what), std::move(request));
  return reply;
}

std::string SharedReply::get(const ChildControl& control, std::string (*brief_of)(const std::string&)) {
  {
    std::unique_lock lock(mutex_);
    if (!call_ended_.wait(lock, control.stop, [&] { return !calling_; }))
      throw ChildFailed(what_ + " was stopped");
    if (reply_) return *reply_;
    calling_ = true;
  }
  try {
    std::string reply = call_child(what_, brief_of(request_), control);
    end_call(reply);
    return reply;
  } catch (...) {
    end_call(std::nullopt);
    throw;
  }
}

void SharedReply::end_call(std::optional<std::string> reply) {
  const std::scoped_lock lock(mutex_);
  reply_ = std::move(reply);
  calling_ = false;
  call_ended_.notify_all();
}

}  // namespace ringcheck
