#include "coordinator/api/shares.h"

#include <utility>

namespace ringcheck::coordinator {

uint64_t Turns::join(const std::string& user, std::function<void()> start) {
  const uint64_t place = ++clock_;
  users_[user].waiting.emplace(place, std::move(start));
  hand_out();
  return place;
}

bool Turns::leave(const std::string& user, uint64_t place) {
  return users_.at(user).waiting.erase(place) > 0;
}

void Turns::give_back(const std::string& user) {
  --users_.at(user).held;
  ++free_;
  hand_out();
}

void Turns::hand_out() {
  const auto rank = [](const User& user) { return std::pair(user.held, user.last_turn); };
  for (;;) {
    User* next = nullptr;
    for (auto& [name, user] : users_) {
      if (!user.waiting.empty() && user.held < free_ && (next == nullptr || rank(user) < rank(*next)))
        next = &user;
    }
    if (next == nullptr) return;
    ++next->held;
    --free_;
    next->last_turn = ++clock_;
    next->waiting.extract(next->waiting.begin()).mapped()();
  }
}

uint64_t Holdings::held(const std::string& user) const {
  const auto found = held_.find(user);
  return found == held_.end() ? 0 : found->second;
}

bool Holdings::has_room(const std::string& user) const {
  return held(user) < of_user_ && held(user) + total_ < of_all_;
}

void Holdings::Share::resize(uint64_t amount) {
  held_ += amount - amount_;
  all_.total_ += amount - amount_;
  amount_ = amount;
}

}  // namespace ringcheck::coordinator
