package io.tenure.server.process;

import io.tenure.core.NodeContext;
import io.tenure.core.NodeSettings;
import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.runtime.Directory;
import io.tenure.runtime.StateStore;
import io.tenure.storage.disk.FileOperations;
import io.tenure.storage.disk.FileSystemDirectory;
import io.tenure.storage.log.DiskLogStore;
import io.tenure.storage.state.StateStores;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's data directory: its identity file and its two stores.
 *
 * <p>The stores count only while the identity holds a store id. The id is written after they are
 * created and erased before they are moved, so a crash at any point never leaves incomplete stores
 * under an id that the manager regards as intact (R7, R16).
 */
final class NodeDirectory implements NodeStorage {
  private static final Logger LOG = LoggerFactory.getLogger(NodeDirectory.class);
  static final String IDENTITY_FILE = "identity";
  private static final String JOURNAL_DIRECTORY = "journal";
  private static final String STATE_DIRECTORY = "state";
  private static final String DAMAGED_DIRECTORY = "damaged";
  private static final List<String> STORE_DIRECTORIES = List.of(JOURNAL_DIRECTORY, STATE_DIRECTORY);

  private final DataDirectory dataDirectory;
  private final String nodeName;
  private @Nullable NodeIdentity identity;

  private NodeDirectory(DataDirectory dataDirectory, String nodeName) {
    this.dataDirectory = dataDirectory;
    this.nodeName = nodeName;
  }

  /** Locks {@code path} and reads its identity. */
  static NodeDirectory open(Path path, String nodeName) throws IOException {
    checkOwnership(path);
    NodeDirectory directory = new NodeDirectory(DataDirectory.lockDirectory(path), nodeName);
    try {
      directory.loadIdentity();
    } catch (IOException | RuntimeException exception) {
      directory.dataDirectory.close();
      throw exception;
    }
    return directory;
  }

  DataDirectory getDataDirectory() {
    return dataDirectory;
  }

  Path getJournalPath() {
    return resolvePath(JOURNAL_DIRECTORY);
  }

  Path getStatePath() {
    return resolvePath(STATE_DIRECTORY);
  }

  @Override
  public LogStore openLogStore(NodeContext context, List<Closeable> resources) throws IOException {

    DiskLogStore store =
        DiskLogStore.open(
            context, FileSystemDirectory.open(getJournalPath()), BootClock.readBootId());
    resources.add(store);
    return store;
  }

  @Override
  public StateStore openStateStore(NodeContext context) throws IOException {
    return StateStores.openStore(getStatePath(), context.clusterId(), context.settings());
  }

  @Override
  public UUID getClusterId() {
    return identity == null ? Hello.ANY_CLUSTER : identity.clusterId();
  }

  @Override
  public @Nullable UUID getStoreId() {
    return identity == null ? null : identity.storeId();
  }

  @Override
  public void recordDamage(DataDamagedException damage) throws IOException {
    LOG.error(
        "The data of {} is damaged; it starts empty and its replicas are rebuilt from peers: {}",
        nodeName,
        damage.getMessage());
    if (identity != null) {
      writeIdentity(new NodeIdentity(identity.clusterId(), nodeName, null));
    }
  }

  /**
   * Creates empty store directories. Existing ones move to a new numbered copy in {@code damaged}.
   */
  @Override
  public void resetStores() throws IOException {
    List<String> movedNames = new ArrayList<>();
    for (String name : STORE_DIRECTORIES) {
      if (StoreVolume.hasEntries(resolvePath(name))) {
        movedNames.add(name);
      }
    }
    if (!movedNames.isEmpty()) {
      Path copy = selectCopyPath(movedNames);
      FileSystemDirectory.open(resolvePath(DAMAGED_DIRECTORY)).sync();
      Directory copyDirectory = FileSystemDirectory.open(copy);
      for (String name : movedNames) {
        getVolume(name).moveStore(copy.resolve(name));
      }
      copyDirectory.sync();
      LOG.warn("Moved the old stores to {}", copy);
    }
    for (String name : STORE_DIRECTORIES) {
      FileSystemDirectory.open(resolvePath(name)).sync();
    }
  }

  /**
   * Returns the path of the next copy, or of the last one if a crash left it without {@code names}.
   */
  private Path selectCopyPath(List<String> names) throws IOException {
    int lastNumber = listCopyNumbers().stream().max(Integer::compare).orElse(1);
    Path last = getCopyPath(lastNumber);
    boolean used =
        Files.exists(last.resolve(IDENTITY_FILE))
            || names.stream().anyMatch(name -> Files.exists(last.resolve(name)));
    return used ? getCopyPath(lastNumber + 1) : last;
  }

  private Path getCopyPath(int number) {
    return resolvePath(DAMAGED_DIRECTORY).resolve(Integer.toString(number));
  }

  /** Returns the absolute paths of the damaged copies. Thread-safe. */
  List<String> listDamagedCopies() throws IOException {
    return listCopyNumbers().stream()
        .sorted()
        .map(number -> getCopyPath(number).toAbsolutePath().toString())
        .toList();
  }

  private List<Integer> listCopyNumbers() throws IOException {
    try (Stream<Path> entries = Files.list(resolvePath(DAMAGED_DIRECTORY))) {
      return entries
          .map(entry -> String.valueOf(entry.getFileName()))
          .filter(name -> name.matches("[1-9][0-9]{0,8}"))
          .map(Integer::valueOf)
          .toList();
    } catch (NoSuchFileException _) {
      return List.of(); // An operator may delete the directory at any time.
    }
  }

  /**
   * Returns whether there are damaged copies and a lack of space is about to cost feed history,
   * which starts at two reserves. Thread-safe.
   */
  boolean needsSpaceOfDamagedCopies(NodeSettings settings) throws IOException {
    if (listCopyNumbers().isEmpty()) {
      return false;
    }
    FileStore disk = Files.getFileStore(dataDirectory.getPath());
    return disk.getUsableSpace() / 3 < settings.computeDiskReserveBytes(disk.getTotalSpace());
  }

  /** Deletes the damaged copies unless, by {@code map}, a partition may need them. Thread-safe. */
  void reclaimDamagedCopies(ClusterMap map) throws IOException {
    if (map.isEveryPartitionReplicated()) {
      for (int number : listCopyNumbers()) {
        LOG.warn(
            "Deleting {}, because disk space is low and no partition needs it",
            getCopyPath(number));
        FileOperations.deleteTree(getCopyPath(number));
      }
    }
  }

  @Override
  public UUID assignStoreId(UUID clusterId) throws IOException {
    for (int number : listCopyNumbers()) {
      // This makes the copy a data directory. Under a new store id, R7 never counts it as intact.
      if (!Files.exists(getCopyPath(number).resolve(IDENTITY_FILE))) {
        try (DataDirectory copy = DataDirectory.lockDirectory(getCopyPath(number))) {
          copy.replaceFile(
              IDENTITY_FILE, new NodeIdentity(clusterId, nodeName, UUID.randomUUID()).encode());
        }
      }
    }
    for (String name : STORE_DIRECTORIES) {
      getVolume(name).updateMarker();
    }
    UUID storeId = UUID.randomUUID();
    writeIdentity(new NodeIdentity(clusterId, nodeName, storeId));
    return storeId;
  }

  /** Refuses a directory in which {@link #resetStores} would move another program's files. */
  private static void checkOwnership(Path path) throws IOException {
    if (Files.exists(path.resolve(ManagerConfig.RAFT_DIRECTORY))) {
      throw new ConfigurationException("data directory %s belongs to a manager".formatted(path));
    }
    if (Files.exists(path.resolve(DataDirectory.LOCK_FILE))
        || Files.exists(path.resolve(IDENTITY_FILE))) {
      return;
    }
    for (String name : STORE_DIRECTORIES) {
      if (StoreVolume.hasEntries(path.resolve(name))) {
        throw new ConfigurationException(
            "data directory %s contains '%s' but no Tenure identity; use an empty directory"
                .formatted(path, name));
      }
    }
  }

  private void loadIdentity() throws IOException {
    if (!Files.exists(resolvePath(IDENTITY_FILE))) {
      return;
    }
    try {
      identity = NodeIdentity.readFile(resolvePath(IDENTITY_FILE));
      if (!identity.nodeName().equals(nodeName)) {
        throw new ConfigurationException(
            "data directory %s belongs to node '%s', not '%s'"
                .formatted(dataDirectory.getPath(), identity.nodeName(), nodeName));
      }
      if (identity.storeId() != null) {
        checkStores();
      }
    } catch (DataDamagedException damage) {
      recordDamage(damage);
    }
  }

  /** A volume that is mounted late is no damage: the other store must stay as it is. */
  private void checkStores() throws IOException {
    for (String name : STORE_DIRECTORIES) {
      if (getVolume(name).isUnmounted()) {
        throw new IOException(
            ("%s is missing or empty, but belongs on a volume of its own; mount that volume or, if"
                    + " its data is lost, delete %s so that the node starts empty")
                .formatted(resolvePath(name), resolvePath(IDENTITY_FILE)));
      }
    }
    for (String name : STORE_DIRECTORIES) {
      if (!StoreVolume.hasEntries(resolvePath(name))) {
        throw new DataDamagedException(resolvePath(name) + " is missing or empty");
      }
      getVolume(name).updateMarker();
    }
  }

  private void writeIdentity(NodeIdentity newIdentity) throws IOException {
    dataDirectory.replaceFile(IDENTITY_FILE, newIdentity.encode());
    identity = newIdentity;
  }

  private Path resolvePath(String name) {
    return dataDirectory.getPath().resolve(name);
  }

  private StoreVolume getVolume(String name) {
    return new StoreVolume(dataDirectory, name);
  }
}
