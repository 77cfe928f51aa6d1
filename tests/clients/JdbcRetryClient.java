import java.sql.*;

/** Inserts a payment with generated keys, and retries once after 40001. The argument is the URL. */
public class JdbcRetryClient {
  public static void main(String[] arguments) throws SQLException {
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      PreparedStatement insert = connection.prepareStatement(
          "INSERT INTO payments VALUES (1, ?)", Statement.RETURN_GENERATED_KEYS);
      insert.setTimestamp(1, Timestamp.valueOf("2026-01-31 14:30:00"));
      try {
        insert.executeUpdate();
      } catch (SQLException error) {
        if (!error.getSQLState().equals("40001")) throw error;
        insert.executeUpdate();
      }
    }
  }
}
