import java.sql.*;

/**
 * Reuses an INSERT across a change of a column from date to timestamp, and prints the values that it
 * stores afterwards. The argument is the URL.
 */
public class JdbcMigrationClient {
  static void insertPayments(PreparedStatement insert, boolean isBatch) throws SQLException {
    // The driver prepares the statement on the server at its fifth execution.
    for (int count = 0; count < 7; ++count) {
      if (isBatch) {
        insert.addBatch();
        insert.addBatch();
        insert.executeBatch();
      } else {
        insert.executeUpdate();
      }
    }
  }

  static void runScenario(Connection client, Connection migrator, String scenario, int keys)
      throws SQLException {
    Statement ddl = migrator.createStatement();
    ddl.execute("DROP TABLE IF EXISTS migrated; CREATE TABLE migrated (id int, paid date)");
    PreparedStatement insert = client.prepareStatement("INSERT INTO migrated VALUES (?, ?)", keys);
    insert.setInt(1, 1);
    insert.setTimestamp(2, Timestamp.valueOf("2026-01-31 14:30:00"));
    if (scenario.equals("metadata")) insert.getParameterMetaData();
    insertPayments(insert, scenario.equals("batch"));
    ddl.execute("TRUNCATE migrated; ALTER TABLE migrated DROP paid, ADD paid timestamp");
    // The driver does not retry a batch whose result columns have changed.
    boolean needsNewStatement = scenario.equals("batch") && keys == Statement.RETURN_GENERATED_KEYS;
    if (needsNewStatement || scenario.equals("invalidation"))
      client.createStatement().execute("DEALLOCATE ALL");
    insertPayments(insert, scenario.equals("batch"));
    insert.setTimestamp(2, Timestamp.valueOf("2026-02-01 14:30:00"));
    insertPayments(insert, scenario.equals("batch"));
    ResultSet rows = ddl.executeQuery("SELECT DISTINCT paid::text FROM migrated ORDER BY 1");
    while (rows.next()) System.out.println(rows.getString(1));
  }

  public static void main(String[] arguments) throws SQLException {
    for (String scenario : new String[] {"update", "batch", "metadata", "invalidation"}) {
      for (int keys : new int[] {Statement.NO_GENERATED_KEYS, Statement.RETURN_GENERATED_KEYS}) {
        try (Connection client = DriverManager.getConnection(arguments[0]);
            Connection migrator = DriverManager.getConnection(arguments[0])) {
          runScenario(client, migrator, scenario, keys);
        }
      }
    }
  }
}
