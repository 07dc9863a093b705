// A worker's links to the coordinators. They have a thread of their own, so the worker stays audible while
// its search is in a long step or a slow write. SIGTERM and SIGINT end the process from that thread, once it
// has told the scheduler. After a first SIGTERM, a worker that has work stays until the scheduler has moved
// that and closes the link, or its notice is up.
#pragma once

#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <functional>
#include <optional>
#include <thread>
#include <vector>

#include "base/bookmark_file.h"
#include "net/endpoint.h"
#include "net/loop.h"
#include "scheduler/fragments.h"
#include "scheduler/group_changes.h"
#include "scheduler/protocol.h"
#include "worker/helper.h"

namespace ringcheck::fleet {

class Uplink final : private net::LinkHandler {
 public:
  // Called on the uplink's thread.
  struct Events {
    std::function<void(LinkId, ToWorker)> message;
    std::function<void(LinkId)> closed;
    std::function<uint32_t()> stalled_s;  // As in Pulse.
  };

  using Listing = std::function<std::vector<net::Address>()>;

  // While a coordinator does not answer, `listing` is asked again, since it may have been replaced elsewhere.
  Uplink(Listing listing, net::EndpointOptions options, std::string name, BookmarkFile bookmark_file,
         const std::string& secret, uint32_t notice_s, Events events);
  ~Uplink() override = default;

  // Thread-safe.
  void send(LinkId link, const FromWorker& message);

 private:
  struct Coordinator {
    net::Address address;
    LinkId link = 0;
    std::string build;
    int64_t heard_ms = 0;         // Or when it was dialed.
    int64_t steady_since_ms = 0;  // It has been heard without a break since then.
    bool was_told_orphan = false;
    std::string complaint;
    LastGroup last_group;
    FragmentReader reader;
  };

  void tick();
  void relist();
  void keep(LinkId link, const Beat& beat);
  void await_signal();
  void say_goodbye(bool hands_over);
  void testify(Coordinator& coordinator);
  void drop(Coordinator& coordinator, const std::string& why);
  Coordinator& behind(LinkId link);
  void on_open(net::LinkId link, const net::Identity& peer) override;
  void on_frame(net::LinkId link, net::ByteView frame) override;
  void on_close(net::LinkId link, const std::string& why) override;

  const Listing listing_;
  const std::string name_;
  BookmarkFile bookmark_file_;  // Only keeper_ uses it.
  std::string bookmark_ = bookmark_file_.text();
  std::string bar_list_ = bookmark_file_.bar_list();
  bool keeping_ = false;
  const uint32_t notice_s_;
  Testimony testimony_;
  const Events events_;
  std::vector<Coordinator> coordinators_;
  LinkId spoken_link_ = 0;
  int64_t spoken_ms_ = 0;
  uint32_t token_ = 0;             // Of the scheduler that it last heard.
  bool may_be_dismissed_ = false;  // The link to that one has closed since its goodbye.
  bool has_work_ = false;          // By its last report.
  int64_t ticked_ms_ = net::steady_ms();
  int64_t led_ms_ = ticked_ms_;  // When a scheduler was last heard.
  int64_t listed_ms_ = ticked_ms_;
  bool relisting_ = false;
  net::Loop loop_;
  net::Endpoint endpoint_;
  net::Ticker ticker_;
  boost::asio::signal_set signals_{loop_.io(), SIGTERM, SIGINT};
  std::optional<net::Ticker> exit_;
  Helper lister_;  // The listing may be on a slow disk, which must not silence the worker.
  Helper keeper_;  // So may the bookmark.
  std::jthread thread_;
};

}  // namespace ringcheck::fleet
