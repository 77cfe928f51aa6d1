import java.sql.*;

/**
 * Inserts a payment with generated keys, and retries once after 40001. The arguments are the URL
 * and a scenario: update, batch or invalidation.
 */
public class JdbcRetryClient {
  static void executeInsert(PreparedStatement insert, String scenario) throws SQLException {
    if (scenario.equals("batch")) {
      insert.addBatch();
      insert.executeBatch();
    } else {
      insert.executeUpdate();
    }
  }

  public static void main(String[] arguments) throws SQLException {
    String scenario = arguments[1];
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      PreparedStatement insert = connection.prepareStatement(
          "INSERT INTO payments VALUES (1, ?)", Statement.RETURN_GENERATED_KEYS);
      insert.setTimestamp(1, Timestamp.valueOf("2026-01-31 14:30:00"));
      try {
        executeInsert(insert, scenario);
      } catch (SQLException error) {
        if (!error.getSQLState().equals("40001")) throw error;
        // The retry then begins with a Parse, without a Bind of the outdated statement.
        if (scenario.equals("invalidation")) connection.createStatement().execute("DEALLOCATE ALL");
        executeInsert(insert, scenario);
      }
    }
  }
}
