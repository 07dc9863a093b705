#include "net/endpoint.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <unistd.h>

#include "base/error.h"
#include "net/link.h"
#include "net/loop.h"
#include "net/test_cluster.h"

namespace ringcheck::net {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct Node : LinkHandler {
  Node(Loop& loop, EndpointOptions options) : endpoint(loop.io(), std::move(options), *this) {}

  void on_open(LinkId /*link*/, const Identity& peer) override { peers.push_back(peer); }
  void on_frame(LinkId /*link*/, ByteView frame) override { frames.emplace_back(frame.begin(), frame.end()); }
  void on_close(LinkId /*link*/, const std::string& why) override { closes.push_back(why); }

  Endpoint endpoint;
  std::vector<Identity> peers;
  std::vector<Bytes> frames;
  std::vector<std::string> closes;
};

class Links : public testing::Test {
 protected:
  void run_until(const std::function<bool()>& done) {
    for (const int64_t end_ms = steady_ms() + 30'000; !done(); loop.turn(10)) ASSERT_LT(steady_ms(), end_ms);
  }

  // A socket that connects and then says nothing.
  static int connect_silently(uint16_t port) {
    const int stranger = socket(AF_INET, SOCK_STREAM, 0);
    const sockaddr_in to{
        .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
    EXPECT_EQ(connect(stranger, reinterpret_cast<const sockaddr*>(&to), sizeof to), 0);
    return stranger;
  }

  void await_hang_up(int stranger) {
    std::array<char, 256> buffer{};
    run_until([&] { return recv(stranger, buffer.data(), buffer.size(), MSG_DONTWAIT) == 0; });
    close(stranger);
  }

  // Whether a frame gets from a dialer to a listener. If not, neither end may have seen the link open.
  bool gets_through(const Tls& dialing, const Tls& listening) {
    Node dialer(loop, {.tls = dialing});
    Node listener(loop, {.tls = listening});
    dialer.endpoint.send(dialer.endpoint.dial({"127.0.0.1", listener.endpoint.listen({"127.0.0.1", 0})}),
                         {1});
    run_until([&] { return !dialer.closes.empty() || !listener.frames.empty(); });
    return !dialer.peers.empty() || !listener.peers.empty();
  }

  // Opens a link through a relay, and sends two frames. The relay passes on what `harm` makes of the bytes of
  // the first, a few at a time. Returns the frames that arrived.
  std::vector<Bytes> relayed(const std::function<void(std::string&)>& harm) {
    Node listener(loop, {.tls = tls});
    Node dialer(loop, {.tls = tls});
    tcp::acceptor relay(loop.io(), {asio::ip::address_v4::loopback(), 0});
    const LinkId link = dialer.endpoint.dial({"127.0.0.1", relay.local_endpoint().port()});
    tcp::socket near(loop.io());
    relay.async_accept(near, [](auto) {});
    run_until([&] { return near.is_open(); });
    tcp::socket far(loop.io());
    far.connect({asio::ip::address_v4::loopback(), listener.endpoint.listen({"127.0.0.1", 0})});
    far.set_option(tcp::no_delay(true));
    run_until([&] {
      pass(take(near), far);
      pass(take(far), near);
      return !listener.peers.empty() && !dialer.peers.empty();
    });
    for (const uint8_t number : {1, 2}) {
      std::string bytes;
      dialer.endpoint.send(link, {number});
      run_until([&] { return !(bytes = take(near)).empty(); });
      if (number == 1) harm(bytes);
      for (size_t at = 0; at < bytes.size(); at += 3, loop.turn(0)) pass(bytes.substr(at, 3), far);
    }
    far.close();
    run_until([&] { return !listener.closes.empty(); });
    return listener.frames;
  }

  static std::string take(tcp::socket& from) {
    std::string bytes(from.available(), 0);
    asio::read(from, asio::buffer(bytes));
    return bytes;
  }

  static void pass(const std::string& bytes, tcp::socket& to) {
    ::send(to.native_handle(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }

  TestCluster cluster;
  Tls tls = tls_among_workers(cluster);
  Loop loop;
  Node server{loop, {.tls = tls, .self = {"old", 1}, .frame_limit_bytes = 4 << 20, .stranger_limit = 2}};
  Address address{"127.0.0.1", server.endpoint.listen({"127.0.0.1", 0})};
  Node client{loop, {.tls = tls, .self = {"new", 2}, .queue_limit_bytes = 64 << 20}};
};

TEST_F(Links, EachEndProvesTheKeyOfItsOwnSecret) {
  Node dialer(loop, {.tls = tls, .own_secret = "one"});
  Node listener(loop, {.tls = tls, .own_secret = "other"});
  dialer.endpoint.dial({"127.0.0.1", listener.endpoint.listen({"127.0.0.1", 0})});
  run_until([&] { return !dialer.peers.empty() && !listener.peers.empty(); });
  EXPECT_EQ(dialer.peers.at(0).key, public_key_of("other"));
  EXPECT_EQ(listener.peers.at(0).key, public_key_of("one"));
}

TEST_F(Links, AProofFromAnotherLinkIsRefused) {
  Node owner(loop, {.tls = tls, .own_secret = "one"});
  Node copier(loop, {.tls = tls});
  owner.endpoint.dial({"127.0.0.1", copier.endpoint.listen({"127.0.0.1", 0})});
  run_until([&] { return !copier.frames.empty(); });
  Node listener(loop, {.tls = tls, .own_secret = "other"});
  copier.endpoint.send(copier.endpoint.dial({"127.0.0.1", listener.endpoint.listen({"127.0.0.1", 0})}),
                       copier.frames.at(0));
  run_until([&] { return !copier.closes.empty(); });
  EXPECT_TRUE(listener.peers.empty());
}

TEST_F(Links, CarryFramesOfAllSizesInOrder) {
  const LinkId link = client.endpoint.dial(address);
  std::vector<Bytes> sent;
  for (size_t i = 0; i < 400; ++i) {
    sent.emplace_back(i % 50 == 49 ? 3 << 20 : i * 37, static_cast<uint8_t>(i));
    client.endpoint.send(link, sent.back());
  }
  run_until([&] { return server.frames.size() == sent.size(); });
  EXPECT_TRUE(server.frames == sent);
  EXPECT_EQ(client.endpoint.queued_bytes(link), 0);
  EXPECT_EQ(server.peers.at(0).build, "new");
  EXPECT_EQ(client.peers.at(0).node, 1);
}

TEST_F(Links, AFrameThatIsDamagedRepeatedOrDroppedOnItsWayEndsTheLink) {
  size_t size = 0;
  EXPECT_THAT(relayed([&](std::string& bytes) { size = bytes.size(); }), ElementsAre(Bytes{1}, Bytes{2}));
  EXPECT_THAT(relayed([](std::string& bytes) { bytes += bytes; }), ElementsAre(Bytes{1}));
  EXPECT_THAT(relayed([](std::string& bytes) { bytes.clear(); }), ElementsAre());
  for (size_t bit = 0; bit < 8 * size; ++bit) {
    const auto flip = [&](std::string& bytes) {
      bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ 1 << bit % 8);
    };
    EXPECT_THAT(relayed(flip), ElementsAre()) << bit;
  }
}

TEST_F(Links, AnotherSecretGetsNothingThrough) {
  Node stranger(loop, {.tls = tls_among_workers(TestCluster())});
  stranger.endpoint.send(stranger.endpoint.dial(address), {1});
  run_until([&] { return !stranger.closes.empty(); });
  EXPECT_THAT(stranger.closes, ElementsAre(HasSubstr("secret")));
  EXPECT_TRUE(server.peers.empty() && server.frames.empty() && server.closes.empty());
}

TEST_F(Links, OnlyTheRightPairsOfRolesGetThrough) {
  const TestCluster other;
  const std::vector<Tls> roles = {tls,
                                  tls_among_coordinators(cluster),
                                  tls_of_worker(cluster),
                                  tls_of_coordinator(cluster),
                                  tls_of_worker(other),
                                  tls_of_coordinator(other)};
  const std::vector<size_t> partners = {0, 1, 3, 2, 5, 4};
  for (size_t from = 0; from < roles.size(); ++from) {
    for (size_t to = 0; to < roles.size(); ++to) {
      EXPECT_EQ(gets_through(roles[from], roles[to]), to == partners[from]) << from << " to " << to;
    }
  }
}

TEST_F(Links, AWorkersKeyDoesNotMakeACoordinator) {
  TestCluster posing;
  posing.authority = authority_pem(cluster);
  for (const char* name : {"worker.key", "coordinator.key"})
    std::ofstream(posing.credentials / name) << cluster.worker_key();
  EXPECT_TRUE(gets_through(tls_of_worker(posing), tls_of_coordinator(cluster)));
  EXPECT_FALSE(gets_through(tls_of_worker(cluster), tls_of_coordinator(posing)));
  EXPECT_FALSE(gets_through(tls_among_coordinators(posing), tls_among_coordinators(cluster)));
  EXPECT_FALSE(gets_through(tls_among_coordinators(cluster), tls_among_coordinators(posing)));
}

// A TLS 1.3 server may ignore a shared key, and show a certificate instead.
TEST_F(Links, ACertificateDoesNotStandInForASharedKey) {
  cluster.coordinators = {{"127.0.0.1"}};
  EXPECT_FALSE(gets_through(tls, tls_of_api(cluster, 0)));
  EXPECT_FALSE(gets_through(tls_of_worker(cluster), tls_of_api(cluster, 0)));
  EXPECT_FALSE(gets_through(tls_of_client(cluster), tls_of_coordinator(cluster)));
  EXPECT_FALSE(gets_through(tls_of_client(cluster), tls));
}

TEST_F(Links, AnOversizedFrameClosesOnlyItsOwnLink) {
  const LinkId good = client.endpoint.dial(address);
  client.endpoint.send(client.endpoint.dial(address), Bytes((4 << 20) + 1));
  run_until([&] { return !server.closes.empty(); });
  client.endpoint.send(good, {1});
  run_until([&] { return !server.frames.empty(); });
  EXPECT_THAT(server.closes, ElementsAre(HasSubstr("over the limit")));
}

TEST_F(Links, AFullQueueClosesTheLink) {
  const LinkId link = client.endpoint.dial(address);
  for (int i = 0; i < 65; ++i) client.endpoint.send(link, Bytes(1 << 20));
  run_until([&] { return !client.closes.empty(); });
  EXPECT_THAT(client.closes, ElementsAre(HasSubstr("does not keep up")));
}

TEST_F(Links, SilentStrangersMakeWayForANodeWithTheSecret) {
  const int oldest = connect_silently(address.port);
  const int other = connect_silently(address.port);
  client.endpoint.send(client.endpoint.dial(address), {1});
  run_until([&] { return !server.frames.empty(); });
  await_hang_up(oldest);
  close(other);
}

TEST_F(Links, ASilentStrangerIsDroppedInTime) {
  Node impatient(loop, {.tls = tls, .handshake_timeout_ms = 20});
  await_hang_up(connect_silently(impatient.endpoint.listen({"127.0.0.1", 0})));
}

TEST_F(Links, AStrangerWhoAnnouncesALongHandshakeIsDroppedAtOnce) {
  Node patient(loop, {.tls = tls, .handshake_timeout_ms = 3'600'000});
  const int stranger = connect_silently(patient.endpoint.listen({"127.0.0.1", 0}));
  const Bytes start_of_hello = {0x16, 3, 1, 0, 4, 1, 2, 0, 0};
  ASSERT_EQ(send(stranger, start_of_hello.data(), start_of_hello.size(), 0), start_of_hello.size());
  await_hang_up(stranger);
}

TEST_F(Links, ATakenPortIsAnError) { EXPECT_THROW(client.endpoint.listen(address), InputError); }

TEST(Address, ReadsNamesAndBothKindsOfNumber) {
  for (const char* text : {"host7:7420", "127.0.0.1:1", "[::1]:65535"})
    EXPECT_EQ(parse_address(text).text(), text);
  for (const char* text : {"", "host7", ":1", "host7:", "host7:65536", "host7:1x", "::1:5"}) {
    EXPECT_THROW(parse_address(text), InputError) << text;
  }
}

TEST(Address, ANameThatOnlyLooksLikeLoopbackIsNot) {
  for (const char* host : {"localhost", "127.0.0.9", "::1"}) EXPECT_TRUE(is_loopback(host)) << host;
  for (const char* host : {"127.0.0.1.example.net", "localhost.example.net", "192.0.2.1"})
    EXPECT_FALSE(is_loopback(host)) << host;
}

}  // namespace
}  // namespace ringcheck::net
