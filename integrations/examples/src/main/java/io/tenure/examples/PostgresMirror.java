package io.tenure.examples;

import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.AssignedShard;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Mirrors every key into PostgreSQL, and logs each change there exactly once. Any number of
 * instances share the work.
 */
public final class PostgresMirror {
  private static final String SCHEMA =
      """
      SET lock_timeout = '5s';
      SELECT pg_advisory_xact_lock(hashtext('mirror'));
      CREATE TABLE IF NOT EXISTS mirror (key bytea PRIMARY KEY, version bigint NOT NULL, value bytea NOT NULL);
      CREATE TABLE IF NOT EXISTS mirror_log (id text NOT NULL, kind text NOT NULL, time timestamptz, principal text);
      CREATE TABLE IF NOT EXISTS mirror_shard (shard int PRIMARY KEY, token bigint NOT NULL, cursor bytea)
      """;

  /** An earlier owner that is paused inside a transaction would keep the shard's row locked. */
  private static final String TERMINATE_EARLIER_OWNER =
      """
      SELECT pg_terminate_backend(pid) FROM pg_stat_activity
      WHERE backend_xid = (SELECT xmax FROM mirror_shard WHERE shard = ? AND token <= ?)
      """;

  private static final String CLAIM_SHARD =
      """
      INSERT INTO mirror_shard VALUES (?, ?)
      ON CONFLICT (shard) DO UPDATE SET token = greatest(mirror_shard.token, excluded.token) RETURNING cursor
      """;

  private static final String PUT_KEY =
      """
      INSERT INTO mirror VALUES (?, ?, ?)
      ON CONFLICT (key) DO UPDATE SET version = excluded.version, value = excluded.value
      """;

  private final Connection database;

  private PostgresMirror(Connection database) {
    this.database = database;
  }

  /** Takes the endpoints and a JDBC URL as arguments. It reconnects after a database error. */
  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length != 2) {
      System.err.println("usage: PostgresMirror HOST:PORT,... JDBC_URL");
      System.exit(2);
    }
    try (TenureClient client = TenureClient.connect(arguments[0])) {
      while (true) {
        try (Connection database = DriverManager.getConnection(arguments[1])) {
          new PostgresMirror(database).copyChanges(client);
        } catch (SQLException | ClaimException exception) {
          System.err.println("reconnecting to the database: " + exception.getMessage());
          Thread.sleep(1000);
        }
      }
    }
  }

  private void copyChanges(TenureClient client) throws SQLException {
    // With auto-commit, a pause of this process cannot keep the schema's lock.
    try (Statement statement = database.createStatement()) {
      statement.execute(SCHEMA);
    }
    database.setAutoCommit(false);
    ConsumerOptions options =
        ConsumerOptions.of(FeedOptions.fromSnapshot().kinds(Change.Kind.PUT, Change.Kind.DELETE))
            .maxBatchChanges(2000)
            .applicationCursors(this::claimShard);
    try (FeedConsumer consumer = new Consumers(client).openInstance("mirror", options)) {
      while (true) {
        List<Change> changes = consumer.poll(Duration.ofSeconds(1));
        if (tryStoreCursors(consumer.getCursorsToStore())) {
          updateKeys(changes);
          logChanges(changes);
          database.commit();
          consumer.acknowledge();
        } else {
          database.rollback();
        }
      }
    }
  }

  private Optional<FeedCursor> claimShard(AssignedShard shard) {
    try (PreparedStatement terminate = database.prepareStatement(TERMINATE_EARLIER_OWNER);
        PreparedStatement claim = database.prepareStatement(CLAIM_SHARD)) {
      for (PreparedStatement statement : List.of(terminate, claim)) {
        statement.setInt(1, shard.index());
        statement.setLong(2, shard.fencingToken());
      }
      // The next owner could not find the transaction of a row that is not committed yet.
      database.setAutoCommit(true);
      terminate.execute();
      try (ResultSet row = claim.executeQuery()) {
        row.next();
        byte[] cursor = row.getBytes(1);
        database.setAutoCommit(false);
        return Optional.ofNullable(cursor).map(FeedCursor::fromBytes);
      }
    } catch (SQLException exception) {
      throw new ClaimException(exception);
    }
  }

  /** Returns false if another instance has claimed one of the shards. */
  private boolean tryStoreCursors(Map<AssignedShard, FeedCursor> cursors) throws SQLException {
    try (PreparedStatement update =
        database.prepareStatement(
            "UPDATE mirror_shard SET cursor = ? WHERE shard = ? AND token = ?")) {
      for (Map.Entry<AssignedShard, FeedCursor> entry : cursors.entrySet()) {
        update.setBytes(1, entry.getValue().toBytes());
        update.setInt(2, entry.getKey().index());
        update.setLong(3, entry.getKey().fencingToken());
        update.addBatch();
      }
      return Arrays.stream(update.executeBatch()).allMatch(rowCount -> rowCount == 1);
    }
  }

  private void updateKeys(List<Change> changes) throws SQLException {
    Map<String, Change> lastChangesByKey = new HashMap<>();
    changes.forEach(change -> lastChangesByKey.put(change.key(), change));
    try (PreparedStatement put = database.prepareStatement(PUT_KEY);
        PreparedStatement delete = database.prepareStatement("DELETE FROM mirror WHERE key = ?")) {
      for (Change change : lastChangesByKey.values()) {
        // A key may contain NUL, which the type text rejects.
        byte[] key = change.key().getBytes(StandardCharsets.UTF_8);
        if (change.kind() == Change.Kind.PUT) {
          put.setBytes(1, key);
          put.setLong(2, change.index());
          put.setBytes(3, change.value());
          put.addBatch();
        } else {
          delete.setBytes(1, key);
          delete.addBatch();
        }
      }
      put.executeBatch();
      delete.executeBatch();
    }
  }

  private void logChanges(List<Change> changes) throws SQLException {
    try (PreparedStatement insert =
        database.prepareStatement("INSERT INTO mirror_log VALUES (?, ?, ?, ?)")) {
      for (Change change : changes) {
        insert.setString(1, change.id());
        insert.setString(2, change.isExpiry() ? "EXPIRY" : change.kind().name());
        insert.setTimestamp(3, change.time().map(Timestamp::from).orElse(null));
        insert.setString(4, change.principal().orElse(null));
        insert.addBatch();
      }
      insert.executeBatch();
    }
  }

  /** Carries a database error through {@link FeedConsumer#poll}. */
  private static final class ClaimException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ClaimException(SQLException cause) {
      super(cause.getMessage(), cause);
    }
  }
}
