package io.tenure.server.process;

import io.tenure.core.NodeSettings;
import io.tenure.storage.disk.FileOperations;
import io.tenure.storage.disk.FileStatus;
import io.tenure.storage.disk.FileSystemDirectory;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stores that a node has moved aside, as numbered data directories in {@code damaged}.
 *
 * <p>A store on its own volume is first renamed to {@code damaged/N.tmp} of that volume, which
 * needs no space. From there it is copied to the data directory. If that is impossible, it stays as
 * {@code damaged/N} of its volume, and the copy links to it. Every step can be repeated.
 */
final class DamagedCopies {
  static final String DIRECTORY = "damaged";
  private static final Logger LOG = LoggerFactory.getLogger(DamagedCopies.class);
  private static final String TEMPORARY_SUFFIX = ".tmp";

  private final Path root;
  private final List<StoreVolume> volumes;

  DamagedCopies(Path root, List<StoreVolume> volumes) {
    this.root = root;
    this.volumes = volumes;
  }

  /** Moves the existing stores to a new copy, or completes a move that was interrupted. */
  void moveStores() throws IOException {
    List<StoreVolume> movedVolumes = new ArrayList<>();
    int interruptedNumber = 0;
    for (StoreVolume volume : volumes) {
      int number = findLastNumber(volume.path, TEMPORARY_SUFFIX);
      interruptedNumber = Math.max(interruptedNumber, number);
      if (number > 0 || StoreVolume.hasEntries(volume.path)) {
        movedVolumes.add(volume);
      }
    }
    if (movedVolumes.isEmpty()) {
      return;
    }
    int number = interruptedNumber > 0 ? interruptedNumber : selectNumber(movedVolumes);
    Path copy = getCopyPath(root, number);
    FileSystemDirectory copyDirectory = FileSystemDirectory.open(copy);
    for (StoreVolume volume : movedVolumes) {
      if (volume.isSeparate()) {
        moveFromVolume(volume, number);
      } else {
        Files.move(volume.path, copy.resolve(volume.name));
        volume.close();
        copyDirectory.sync();
      }
    }
    LOG.warn("Moved the old stores to {}", copy);
  }

  /** Makes each new copy a data directory. Under a new store id, R7 never counts it as intact. */
  void assignIdentities(UUID clusterId, String nodeName) throws IOException {
    for (int number : listNumbers(root, "")) {
      Path copy = getCopyPath(root, number);
      if (FileStatus.exists(copy.resolve(NodeDirectory.IDENTITY_FILE))) {
        continue;
      }
      try (DataDirectory directory = DataDirectory.lockDirectory(copy)) {
        // Its first start writes new owner files.
        for (StoreVolume volume : volumes) {
          Path store = copy.resolve(volume.name);
          if (FileStatus.isDirectory(store)) {
            Files.deleteIfExists(store.resolve(StoreOwner.FILE_NAME));
            FileSystemDirectory.syncDirectory(store);
          }
        }
        directory.replaceFile(
            NodeDirectory.IDENTITY_FILE,
            new NodeIdentity(clusterId, nodeName, UUID.randomUUID()).encode());
      }
    }
  }

  /** Returns the copies, and their parts that stayed on a store's volume. Thread-safe. */
  List<Path> listPaths() throws IOException {
    List<Path> paths = new ArrayList<>();
    for (Path parent : listParents()) {
      for (int number : listNumbers(parent, "")) {
        paths.add(getCopyPath(parent, number));
      }
    }
    return paths;
  }

  /** Returns whether a disk that holds a copy has less than three reserves free. Thread-safe. */
  boolean isSpaceNeeded(NodeSettings settings) throws IOException {
    for (Path parent : listParents()) {
      if (!listNumbers(parent, "").isEmpty()) {
        FileStore disk = Files.getFileStore(parent);
        if (disk.getUsableSpace() / 3 < settings.computeDiskReserveBytes(disk.getTotalSpace())) {
          return true;
        }
      }
    }
    return false;
  }

  private List<Path> listParents() {
    return Stream.concat(Stream.of(root), volumes.stream().map(volume -> volume.path)).toList();
  }

  /** Returns the next number, or the last one if a crash left it without {@code movedVolumes}. */
  private int selectNumber(List<StoreVolume> movedVolumes) throws IOException {
    int lastNumber = 1;
    for (Path parent : listParents()) {
      lastNumber = Math.max(lastNumber, findLastNumber(parent, ""));
    }
    Path last = getCopyPath(root, lastNumber);
    boolean used = FileStatus.exists(last.resolve(NodeDirectory.IDENTITY_FILE));
    for (StoreVolume volume : movedVolumes) {
      used |=
          FileStatus.exists(last.resolve(volume.name), LinkOption.NOFOLLOW_LINKS)
              || FileStatus.exists(getCopyPath(volume.path, lastNumber));
    }
    return used ? lastNumber + 1 : lastNumber;
  }

  private void moveFromVolume(StoreVolume volume, int number) throws IOException {
    Path copy = getCopyPath(root, number);
    Path target = copy.resolve(volume.name);
    Path retained = getCopyPath(volume.path, number);
    Path source = retained.resolveSibling(number + TEMPORARY_SUFFIX);
    if (!FileStatus.exists(target, LinkOption.NOFOLLOW_LINKS)) {
      FileSystemDirectory sourceDirectory = FileSystemDirectory.open(source);
      for (Path entry : StoreVolume.listEntries(volume.path)) {
        Files.move(entry, source.resolve(entry.getFileName()));
      }
      sourceDirectory.sync();
      FileSystemDirectory.syncDirectory(volume.path);
      if (!tryCopyStore(source, target)) {
        // A mount point moves with the data directory, whereas a link's target stays.
        Files.createSymbolicLink(
            target,
            FileStatus.isSymbolicLink(volume.path)
                ? getCopyPath(volume.path.toRealPath(), number)
                : copy.relativize(retained));
      }
    }
    FileSystemDirectory.syncDirectory(copy);
    Path parent = volume.path.resolve(DIRECTORY);
    if (FileStatus.isSymbolicLink(target)) {
      Files.move(source, retained);
    } else {
      FileOperations.deleteTree(source);
    }
    FileSystemDirectory.syncDirectory(parent);
    try (Stream<Path> entries = Files.list(parent)) {
      if (entries.findAny().isEmpty()) {
        Files.delete(parent);
      }
    }
  }

  /** Creates {@code target} atomically, if it can be read and takes at most half the free space. */
  private boolean tryCopyStore(Path source, Path target) throws IOException {
    Path temporary = target.resolveSibling(target.getFileName() + TEMPORARY_SUFFIX);
    FileOperations.deleteTree(temporary);
    try {
      long storeBytes = FileOperations.measureTree(source);
      long freeBytes = Files.getFileStore(root).getUsableSpace();
      if (storeBytes > freeBytes / 2) {
        throw new IOException(
            "it has %d bytes, and %s has %d free bytes".formatted(storeBytes, root, freeBytes));
      }
      FileOperations.copyTree(source, temporary);
    } catch (IOException failure) {
      LOG.warn("The store for {} stays on its volume: {}", target, failure.toString());
      FileOperations.deleteTree(temporary);
      return false;
    }
    Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
    return true;
  }

  private static Path getCopyPath(Path parent, int number) {
    return parent.resolve(DIRECTORY).resolve(Integer.toString(number));
  }

  /** Returns 0 if there is none. */
  private static int findLastNumber(Path parent, String suffix) throws IOException {
    List<Integer> numbers = listNumbers(parent, suffix);
    return numbers.isEmpty() ? 0 : numbers.getLast();
  }

  private static List<Integer> listNumbers(Path parent, String suffix) throws IOException {
    try (Stream<Path> entries = Files.list(parent.resolve(DIRECTORY))) {
      return entries
          .map(entry -> String.valueOf(entry.getFileName()))
          .filter(name -> name.endsWith(suffix))
          .map(name -> name.substring(0, name.length() - suffix.length()))
          .filter(name -> name.matches("[1-9][0-9]{0,8}"))
          .map(Integer::valueOf)
          .sorted()
          .toList();
    } catch (NoSuchFileException | NotDirectoryException _) {
      return List.of(); // An operator may delete the directory at any time.
    }
  }
}
