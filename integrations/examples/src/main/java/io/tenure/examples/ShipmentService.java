package io.tenure.examples;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/**
 * Inserts one row into PostgreSQL for each put under {@code order/}. The rows and the cursor commit
 * in one transaction, so each change is applied exactly once, wherever the process is killed.
 */
public final class ShipmentService {
  private static final String SCHEMA =
      """
      CREATE TABLE IF NOT EXISTS shipment (
        id bigserial PRIMARY KEY, order_key bytea NOT NULL, version bigint NOT NULL, content bytea NOT NULL);
      CREATE TABLE IF NOT EXISTS feed_cursor (id int PRIMARY KEY, cursor text NOT NULL);
      INSERT INTO feed_cursor VALUES (1, '') ON CONFLICT DO NOTHING
      """;

  private ShipmentService() {}

  /**
   * Takes the endpoints and a JDBC URL as arguments. It exits on any error, and resumes when it is
   * started again.
   */
  public static void main(String[] arguments) throws SQLException {
    if (arguments.length != 2) {
      System.err.println("usage: ShipmentService HOST:PORT,... JDBC_URL");
      System.exit(2);
    }
    try (TenureClient client = TenureClient.connect(arguments[0]);
        Connection database = DriverManager.getConnection(arguments[1])) {
      database.setAutoCommit(false);
      String cursor = loadCursor(database);
      FeedOptions start =
          cursor.isEmpty()
              ? FeedOptions.fromEarliest()
              : FeedOptions.from(FeedCursor.parse(cursor));
      try (FeedReader reader = client.openFeed(start.prefix("order/").kinds(Change.Kind.PUT))) {
        for (FeedBatch batch : reader) {
          String nextCursor = batch.cursor().toString();
          replaceCursor(database, cursor, nextCursor);
          insertShipments(database, batch.changes());
          database.commit();
          cursor = nextCursor;
        }
      }
    }
  }

  /** Returns the saved cursor, which is empty on the first run. */
  private static String loadCursor(Connection database) throws SQLException {
    try (Statement statement = database.createStatement()) {
      statement.execute(SCHEMA);
      // The row lock waits for a commit that a killed predecessor left in progress.
      try (ResultSet row = statement.executeQuery("SELECT cursor FROM feed_cursor FOR UPDATE")) {
        row.next();
        String cursor = row.getString(1);
        database.commit();
        return cursor;
      }
    }
  }

  /**
   * The comparison with {@code expectedCursor} stops a second instance from applying the same
   * changes.
   */
  private static void replaceCursor(Connection database, String expectedCursor, String nextCursor)
      throws SQLException {
    try (PreparedStatement update =
        database.prepareStatement("UPDATE feed_cursor SET cursor = ? WHERE cursor = ?")) {
      update.setString(1, nextCursor);
      update.setString(2, expectedCursor);
      if (update.executeUpdate() != 1) {
        throw new SQLException("another instance has advanced the cursor");
      }
    }
  }

  private static void insertShipments(Connection database, List<Change> changes)
      throws SQLException {
    try (PreparedStatement insert =
        database.prepareStatement(
            "INSERT INTO shipment (order_key, version, content) VALUES (?, ?, ?)")) {
      for (Change change : changes) {
        // A key may contain NUL, which the type text rejects.
        insert.setBytes(1, change.key().getBytes(StandardCharsets.UTF_8));
        insert.setLong(2, change.index());
        insert.setBytes(3, change.value());
        insert.addBatch();
      }
      insert.executeBatch();
    }
  }
}
