package io.tenure.server.process;

import io.tenure.core.NodeContext;
import io.tenure.core.NodeSettings;
import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.UnreadableDataException;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.runtime.StateStore;
import io.tenure.storage.disk.FileOperations;
import io.tenure.storage.disk.FileStatus;
import io.tenure.storage.disk.FileSystemDirectory;
import io.tenure.storage.log.DiskLogStore;
import io.tenure.storage.state.StateStores;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's data directory: its identity file and its two stores.
 *
 * <p>The stores count only while the identity holds a store id. The id is written after they are
 * created and erased before they are moved, so a crash at any point never leaves incomplete stores
 * under an id that the manager regards as intact (R7, R16). Each store names its node and store id,
 * and a directory with another's store is refused unchanged.
 */
final class NodeDirectory implements NodeStorage, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeDirectory.class);
  static final String IDENTITY_FILE = "identity";
  private static final String JOURNAL_DIRECTORY = "journal";
  private static final String STATE_DIRECTORY = "state";
  static final List<String> STORE_DIRECTORIES = List.of(JOURNAL_DIRECTORY, STATE_DIRECTORY);

  private final DataDirectory dataDirectory;
  private final String nodeName;
  private final List<StoreVolume> volumes;
  private final DamagedCopies damagedCopies;
  private @Nullable NodeIdentity identity;
  private final ContentReader contentReader;
  private @Nullable DiskLogStore logStore;

  /** Whether the identity and owner files have been read and checked. */
  private boolean loaded;

  /** Reads a whole file. */
  interface ContentReader {
    byte[] readFile(Path file) throws IOException;
  }

  private NodeDirectory(DataDirectory dataDirectory, String nodeName, ContentReader contentReader) {
    this.contentReader = contentReader;
    this.dataDirectory = dataDirectory;
    this.nodeName = nodeName;
    this.volumes =
        STORE_DIRECTORIES.stream().map(name -> new StoreVolume(dataDirectory, name)).toList();
    this.damagedCopies = new DamagedCopies(dataDirectory.getPath(), volumes);
  }

  /** Locks {@code path} and reads its identity. A failed read is left to {@link #completeLoad}. */
  static NodeDirectory open(Path path, String nodeName) throws IOException {
    return open(path, nodeName, FileOperations::readFile);
  }

  static NodeDirectory open(Path path, String nodeName, ContentReader contentReader)
      throws IOException {
    checkOwnership(path);
    NodeDirectory directory =
        new NodeDirectory(DataDirectory.lockDirectory(path), nodeName, contentReader);
    try {
      directory.loadIdentity(contentReader);
    } catch (UnreadableDataException failure) {
      LOG.warn("The start-up will repeat a failed read: {}", failure.getMessage());
    } catch (IOException | RuntimeException exception) {
      directory.close();
      throw exception;
    }
    return directory;
  }

  boolean isLoaded() {
    return loaded;
  }

  /** Repeats a read that has failed in {@link #open}. The stores must not be used before that. */
  void completeLoad(UUID clusterId) throws IOException {
    if (!loaded) {
      loadIdentity(contentReader);
      if (identity != null && !identity.clusterId().equals(clusterId)) {
        throw new ConfigurationException(
            "data directory %s belongs to cluster %s, not to cluster %s"
                .formatted(dataDirectory.getPath(), identity.clusterId(), clusterId));
      }
    }
  }

  /** Releases the locks. */
  @Override
  public void close() throws IOException {
    try (dataDirectory) {
      for (StoreVolume volume : volumes) {
        volume.close();
      }
    }
  }

  /** See {@link FileSystemDirectory#checkPath}. Thread-safe. */
  void checkPath() throws IOException {
    dataDirectory.checkPath();
  }

  Path getJournalPath() {
    return resolvePath(JOURNAL_DIRECTORY);
  }

  Path getStatePath() {
    return resolvePath(STATE_DIRECTORY);
  }

  @Override
  public LogStore openLogStore(NodeContext context, List<Closeable> resources) throws IOException {
    checkPath();
    DiskLogStore store =
        DiskLogStore.open(
            context,
            FileSystemDirectory.open(getJournalPath()),
            FileSystemDirectory.open(getStatePath()),
            BootClock.readBootId());
    resources.add(store);
    logStore = store;
    return store;
  }

  /** Returns the log store that this process opened last, which may be closed. */
  @Nullable DiskLogStore findLastLogStore() {
    return logStore;
  }

  @Override
  public StateStore openStateStore(NodeContext context) throws IOException {
    StateStore store =
        StateStores.openStore(getStatePath(), context.clusterId(), context.settings());
    Objects.requireNonNull(logStore).setCompactionSource(store::getCompactionBytes);
    logStore.setGarbageSource(store::getGarbageBytes);
    return store;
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
    if (!loaded) {
      // The reasons to refuse the directory still apply.
      loadIdentity(this::readFileOrReportDamage);
      if (getStoreId() == null) {
        return;
      }
    }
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
    checkPath();
    for (StoreVolume volume : volumes) {
      volume.lockDirectory();
      volume.deleteIncompleteStore();
    }
    damagedCopies.moveStores();
    for (StoreVolume volume : volumes) {
      volume.markIncomplete();
    }
  }

  /** Returns the absolute paths of the damaged copies. Thread-safe. */
  List<String> listDamagedCopies() throws IOException {
    return damagedCopies.listPaths().stream().map(Path::toString).toList();
  }

  /**
   * Returns whether there are damaged copies and a lack of space is about to cost feed history,
   * which starts at two reserves. Thread-safe.
   */
  boolean needsSpaceOfDamagedCopies(NodeSettings settings) throws IOException {
    return damagedCopies.isSpaceNeeded(settings);
  }

  /** Deletes the damaged copies unless, by {@code map}, a partition may need them. Thread-safe. */
  void reclaimDamagedCopies(ClusterMap map) throws IOException {
    if (map.isEveryPartitionReplicated()) {
      for (Path copy : damagedCopies.listPaths()) {
        LOG.warn("Deleting {}, because disk space is low and no partition needs it", copy);
        FileOperations.deleteTree(copy);
      }
    }
  }

  @Override
  public UUID assignStoreId(UUID clusterId) throws IOException {
    damagedCopies.assignIdentities(clusterId, nodeName);
    UUID storeId = UUID.randomUUID();
    for (StoreVolume volume : volumes) {
      volume.updateMarker();
      new StoreOwner(clusterId, nodeName, volume.name, storeId).writeFile(volume.path);
    }
    writeIdentity(new NodeIdentity(clusterId, nodeName, storeId, /* hasOwnerFiles= */ true));
    return storeId;
  }

  @Override
  public void markStoresComplete() throws IOException {
    for (StoreVolume volume : volumes) {
      volume.markComplete();
    }
  }

  /** Refuses a directory in which {@link #resetStores} would move another program's files. */
  private static void checkOwnership(Path path) throws IOException {
    if (FileStatus.exists(path.resolve(ManagerConfig.RAFT_DIRECTORY))) {
      throw new ConfigurationException("data directory %s belongs to a manager".formatted(path));
    }
    if (FileStatus.exists(path.resolve(LockFile.NAME))
        || FileStatus.exists(path.resolve(IDENTITY_FILE))) {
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

  /** Every reason to refuse the directory is checked before anything counts as damage. */
  private void loadIdentity(ContentReader reader) throws IOException {
    Path file = resolvePath(IDENTITY_FILE);
    boolean hasIdentityFile = FileStatus.exists(file);
    List<DataDamagedException> damages = new ArrayList<>();
    try {
      identity = hasIdentityFile ? NodeIdentity.decode(file, reader.readFile(file)) : null;
    } catch (DataDamagedException damage) {
      damages.add(damage);
    }
    if (identity != null && !identity.nodeName().equals(nodeName)) {
      throw new ConfigurationException(
          "data directory %s belongs to node '%s', not '%s'"
              .formatted(dataDirectory.getPath(), identity.nodeName(), nodeName));
    }
    for (StoreVolume volume : volumes) {
      if (hasIdentityFile) {
        checkMounted(volume);
      }
      try {
        checkStore(volume, reader);
      } catch (DataDamagedException damage) {
        damages.add(damage);
      }
    }
    for (StoreVolume volume : volumes) {
      volume.lockDirectory();
    }
    loaded = true;
    if (!damages.isEmpty()) {
      recordDamage(damages.getFirst());
    } else if (identity != null && identity.storeId() != null) {
      adoptStores(identity, identity.storeId());
    }
  }

  private byte[] readFileOrReportDamage(Path file) throws IOException {
    try {
      return contentReader.readFile(file);
    } catch (UnreadableDataException failure) {
      throw new DataDamagedException(String.valueOf(failure.getMessage()), failure);
    }
  }

  /** A volume that is mounted late is no damage: the other store must stay as it is. */
  private void checkMounted(StoreVolume volume) throws IOException {
    boolean present;
    if (identity == null || identity.storeId() == null) {
      present =
          StoreVolume.hasEntries(volume.path)
              || FileStatus.exists(volume.path.resolve(LockFile.NAME));
    } else {
      present =
          StoreVolume.hasEntries(volume.path)
              && (!identity.hasOwnerFiles()
                  || FileStatus.exists(volume.path.resolve(StoreOwner.FILE_NAME)));
    }
    if (!present && volume.needsVolume()) {
      throw new IOException(
          ("%s is missing, empty or without its owner file, but belongs on a volume of its own;"
                  + " mount that volume or, if its data is lost, delete %s so that the node starts"
                  + " empty")
              .formatted(volume.path, resolvePath(IDENTITY_FILE)));
    }
  }

  /** Another store is no error of the configuration, so a supervisor tries again. */
  private void checkStore(StoreVolume volume, ContentReader reader) throws IOException {
    UUID storeId = getStoreId();
    Path file = volume.path.resolve(StoreOwner.FILE_NAME);
    StoreOwner owner =
        FileStatus.exists(file) ? StoreOwner.decode(file, reader.readFile(file)) : null;
    if (owner != null) {
      if (!owner.nodeName().equals(nodeName)
          || !owner.storeName().equals(volume.name)
          || (identity != null && !owner.clusterId().equals(identity.clusterId()))) {
        throw new IOException(
            "%s holds %s; mount the volume with the %s of node '%s' there"
                .formatted(volume.path, owner, volume.name, nodeName));
      }
      if (storeId != null && !owner.storeId().equals(storeId)) {
        throw new IOException(
            ("%s holds %s, but %s has store id %s; mount the matching volume or, if its data is"
                    + " lost, delete that file so that the node starts empty")
                .formatted(volume.path, owner, resolvePath(IDENTITY_FILE), storeId));
      }
    }
    if (storeId != null && !StoreVolume.hasEntries(volume.path)) {
      throw new DataDamagedException(volume.path + " is missing or empty");
    }
    if (owner == null && identity != null && identity.hasOwnerFiles()) {
      throw new DataDamagedException(file + " is missing");
    }
  }

  /** The stores of an earlier release, and those of a damaged copy, have no owner files yet. */
  private void adoptStores(NodeIdentity loaded, UUID storeId) throws IOException {
    for (StoreVolume volume : volumes) {
      volume.updateMarker();
      if (!loaded.hasOwnerFiles()) {
        new StoreOwner(loaded.clusterId(), nodeName, volume.name, storeId).writeFile(volume.path);
      }
    }
    if (!loaded.hasOwnerFiles()) {
      writeIdentity(
          new NodeIdentity(loaded.clusterId(), nodeName, storeId, /* hasOwnerFiles= */ true));
    }
  }

  private void writeIdentity(NodeIdentity newIdentity) throws IOException {
    dataDirectory.replaceFile(IDENTITY_FILE, newIdentity.encode());
    identity = newIdentity;
  }

  private Path resolvePath(String name) {
    return dataDirectory.getPath().resolve(name);
  }
}
