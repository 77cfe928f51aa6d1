import java.lang.reflect.Proxy;
import java.sql.*;
import java.util.*;
import java.util.concurrent.*;

/** Selects each line of its input through the example of docs/load-balancing.md. */
public class JdbcResendClient {
  /** Stands in for a pool of one connection, which `close` only returns. */
  static Resend.Zone connectToZone(String url) throws SQLException {
    Connection connection = DriverManager.getConnection(url);
    Connection lent = (Connection) Proxy.newProxyInstance(
        JdbcResendClient.class.getClassLoader(),
        new Class<?>[] {Connection.class},
        (proxy, method, arguments) ->
            method.getName().equals("close") ? null : method.invoke(connection, arguments));
    return new Resend.Zone(Executors.newSingleThreadExecutor(), () -> lent);
  }

  static String selectValue(Connection connection, String value) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement("SELECT ?")) {
      statement.setString(1, value);
      ResultSet rows = statement.executeQuery();
      rows.next();
      return rows.getString(1);
    }
  }

  public static void main(String[] urls) throws Exception {
    List<Resend.Zone> zones = List.of(connectToZone(urls[0]), connectToZone(urls[1]));
    try (Scanner input = new Scanner(System.in)) {
      while (input.hasNextLine()) {
        String value = input.nextLine();
        try {
          String answer = Resend.queryWithResend(zones, lent -> selectValue(lent, value));
          System.out.println(answer);
        } catch (ExecutionException failure) {
          System.out.println("failed");
        }
      }
    } finally {
      // The executors' threads would keep the process alive.
      System.exit(0);
    }
  }
}
