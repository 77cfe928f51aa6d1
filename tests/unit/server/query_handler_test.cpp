#include "server/query_handler.h"

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "common/byte_order.h"
#include "unit/sql_session/test_database.h"

namespace fenceline {
namespace {

Task<> serve_connection(TestDatabase& database, asio::ip::tcp::acceptor& acceptor) {
  ClientSocket socket(co_await acceptor.async_accept(asio::use_awaitable));
  Session session(database.services, {.user = "admin", .login_id = UserId{1}});
  ActivityRegistry registry(nullptr, [] { return std::nullopt; });
  ConnectionActivity activity(socket, session, registry);
  const std::atomic<bool> is_draining = false;
  const std::function<bool()> may_have_successor = [] { return false; };
  QueryHandler handler(socket, session, activity, database.runtime, is_draining,
                       may_have_successor);
  std::ignore = co_await handler.run();
  std::ignore = co_await socket.flush();
}

class QueryHandlerTest : public testing::Test {
 protected:
  QueryHandlerTest() {
    client_.connect(acceptor_.local_endpoint());
    server_ =
        asio::co_spawn(database.executor, serve_connection(database, acceptor_), asio::use_future);
    read_replies();
    EXPECT_EQ(run_query("CREATE TABLE t (id int)"), "I");
  }
  ~QueryHandlerTest() override {
    client_ = TcpSocket(client_context_);
    server_.wait();
  }

  /// Returns the SQLSTATE of the error, if there is one, and the transaction status.
  std::string run_query(std::string_view sql) {
    std::string message = "Q";
    append_big_endian(message, static_cast<std::uint32_t>(sizeof(std::uint32_t) + sql.size() + 1));
    message.append(sql).push_back('\0');
    asio::write(client_, asio::buffer(message));
    return read_replies();
  }

  void throw_on_compute_thread(auto exception) {
    database.planner.before_plan = [this, pointer = std::make_exception_ptr(exception)] {
      return run_on(database.runtime.get_compute_executor(),
                    [pointer]() -> Status { std::rethrow_exception(pointer); });
    };
  }

  TestDatabase database;

 private:
  std::string read_bytes(std::size_t size) {
    std::string bytes(size, '\0');
    asio::read(client_, asio::buffer(bytes));
    return bytes;
  }

  std::string read_replies() {
    std::string summary;
    while (true) {
      const std::string header = read_bytes(5);
      const std::string body = read_bytes(load_big_endian<std::uint32_t>(&header[1]) - 4);
      if (header[0] == 'Z') return summary + body;
      if (header[0] == 'E')
        summary += body.substr(body.find(std::string_view("\0C", 2)) + 2, 5) + " ";
    }
  }

  asio::ip::tcp::acceptor acceptor_{database.executor, {asio::ip::address_v4::loopback(), 0}};
  asio::io_context client_context_;
  TcpSocket client_{client_context_};
  std::future<void> server_;
};

TEST_F(QueryHandlerTest, exception_rolls_back_the_implicit_transaction) {
  const std::string_view sql = "CREATE TABLE u (id int); SELECT * FROM t";
  throw_on_compute_thread(std::out_of_range("injected"));
  EXPECT_EQ(run_query(sql), "XX000 I");
  throw_on_compute_thread(std::bad_alloc());
  EXPECT_EQ(run_query(sql), "53200 I");
  throw_on_compute_thread(42);
  EXPECT_EQ(run_query(sql), "XX000 I");
  database.planner.before_plan = nullptr;
  EXPECT_EQ(run_query(sql), "I");
}

TEST_F(QueryHandlerTest, exception_fails_the_transaction_block) {
  throw_on_compute_thread(std::out_of_range("injected"));
  EXPECT_EQ(run_query("BEGIN; CREATE TABLE u (id int); SAVEPOINT s; SELECT * FROM t"), "XX000 E");
  EXPECT_EQ(run_query("DROP TABLE u"), "25P02 E");
  EXPECT_EQ(run_query("ROLLBACK TO s; COMMIT; DROP TABLE u"), "I");
}

TEST_F(QueryHandlerTest, exception_of_a_spawned_task_fails_the_statement) {
  database.log.read_log = []() -> Result<Lsn> { throw std::out_of_range("injected"); };
  EXPECT_EQ(run_query("SET fenceline.read_consistency = latest; SELECT * FROM t"), "40001 I");
  EXPECT_EQ(run_query("SELECT * FROM t"), "I");
}

TEST_F(QueryHandlerTest, exception_in_a_commit_ends_the_transaction_with_an_unknown_outcome) {
  database.log.before_proposal = [] { throw std::out_of_range("injected"); };
  EXPECT_EQ(run_query("BEGIN; DROP TABLE t; COMMIT"), "08007 I");
  database.log.before_proposal = nullptr;
  EXPECT_EQ(run_query("SET lock_timeout = '30s'; DROP TABLE t"), "I");
}

}  // namespace
}  // namespace fenceline
