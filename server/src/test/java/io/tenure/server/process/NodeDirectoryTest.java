package io.tenure.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.NodeSettings;
import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.UnreadableDataException;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.Address;
import io.tenure.runtime.Checksums;
import io.tenure.storage.disk.FileOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeDirectoryTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);

  @TempDir Path path;
  @TempDir Path otherPath;
  private NodeDirectory directory;
  private UUID storeId;

  @BeforeEach
  void createDirectory() throws IOException {
    directory = NodeDirectory.open(path, "node-0");
    storeId = createStores("first");
  }

  @AfterEach
  void closeDirectory() throws IOException {
    directory.close();
  }

  @Test
  void keepsIdentityAcrossRestart() throws IOException {
    reopenDirectory();
    assertThat(directory.getClusterId()).isEqualTo(CLUSTER_ID);
    assertThat(directory.getStoreId()).isEqualTo(storeId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "journal/owner", "state/owner"})
  void keepsStoresUntilUnreadableFileIsReadable(String name) throws IOException {
    Set<Path> unreadableFiles = reopenWithUnreadableFile(name);
    assertThatThrownBy(() -> directory.completeLoad(CLUSTER_ID))
        .isInstanceOf(UnreadableDataException.class);

    unreadableFiles.clear();
    directory.completeLoad(CLUSTER_ID);

    assertThat(directory.getStoreId()).isEqualTo(storeId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "journal/owner", "state/owner"})
  void replacesStoresOnceUnreadableFileIsRecordedAsDamage(String name) throws IOException {
    Set<Path> unreadableFiles = reopenWithUnreadableFile(name);

    directory.recordDamage(new DataDamagedException("the read keeps failing"));
    directory.completeLoad(CLUSTER_ID);

    assertThat(directory.getStoreId()).isNull();
    UUID newStoreId = createStores("second");
    unreadableFiles.clear();
    reopenDirectory();
    assertThat(directory.getStoreId()).isEqualTo(newStoreId);
    assertThat(path.resolve("damaged/1/journal")).isNotEmptyDirectory();
  }

  private Set<Path> reopenWithUnreadableFile(String name) throws IOException {
    closeDirectory();
    Set<Path> unreadableFiles = new HashSet<>(Set.of(Path.of(name)));
    directory =
        NodeDirectory.open(
            path,
            "node-0",
            file -> {
              if (unreadableFiles.stream().anyMatch(file::endsWith)) {
                throw new UnreadableDataException(file, file + " is unreadable", new IOException());
              }
              return Files.readAllBytes(file);
            });
    return unreadableFiles;
  }

  @Test
  void namesTheProcessThatHoldsTheLock() {
    assertThatThrownBy(() -> NodeDirectory.open(path, "node-0"))
        .hasMessage(
            "data directory %s is in use by process %d", path, ProcessHandle.current().pid());
  }

  @Test
  void refusesAnotherNameAndReleasesTheLock() throws IOException {
    closeDirectory();
    assertThatThrownBy(() -> NodeDirectory.open(path, "node-1"))
        .hasMessageEndingWith("belongs to node 'node-0', not 'node-1'");
    assertThat(path.resolve("pid")).doesNotExist();
    reopenDirectory();
    assertThat(directory.getStoreId()).isEqualTo(storeId);
  }

  @Test
  void leavesAnotherProgramsDirectoryUntouched() throws IOException {
    Files.createDirectories(otherPath.resolve("state/application"));
    assertThatThrownBy(() -> NodeDirectory.open(otherPath, "node-0"))
        .hasMessageContaining("contains 'state' but no Tenure identity");
    assertThat(otherPath.toFile().list()).containsExactly("state");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"identity", "journal", "state", "journal/first", "state/first", "state/owner"})
  void losesStoreIdWhenPartIsMissing(String name) throws IOException {
    Files.move(path.resolve(name), otherPath.resolve("removed"));
    reopenDirectory();
    assertThat(directory.getStoreId()).isNull();
  }

  @Test
  void keepsBothStoresWhileLinkedVolumeIsNotMounted() throws IOException {
    Path volumePath = moveJournalToVolume();
    Files.move(volumePath, otherPath.resolve("unmounted"));
    assertThatThrownBy(this::reopenDirectory).hasMessageContaining("mount that volume");
    Files.createDirectories(volumePath.resolve("lost+found"));
    assertThatThrownBy(this::reopenDirectory).hasMessageContaining("mount that volume");

    FileOperations.deleteTree(volumePath);
    Files.move(otherPath.resolve("unmounted"), volumePath);
    reopenDirectory();
    assertThat(directory.getStoreId()).isEqualTo(storeId);
  }

  @Test
  void refusesEmptyMountPointUntilIdentityIsDeleted() throws IOException {
    moveJournalToVolume();
    Files.delete(path.resolve("journal"));
    Files.createDirectory(path.resolve("journal"));
    assertThatThrownBy(this::reopenDirectory).hasMessageContaining("mount that volume");

    Files.delete(path.resolve("identity"));
    reopenDirectory();
    assertThat(createStores("second")).isNotEqualTo(storeId);
    assertThat(path.resolve("journal.volume")).doesNotExist();
  }

  @Test
  void keepsJournalOnItsVolumeAfterDamage() throws IOException {
    Path volumePath = moveJournalToVolume();
    directory.recordDamage(new DataDamagedException("checksum mismatch"));
    createStores("second");
    assertThat(listStoreFiles(volumePath)).containsExactly("second");
    assertThat(listStoreFiles(path.resolve("damaged/1/journal"))).containsExactly("first");
  }

  @Test
  void losesStoreIdWhenAnyIdentityByteIsDamaged() throws IOException {
    byte[] content = Files.readAllBytes(path.resolve("identity"));
    for (int index = 0; index < content.length; index++) {
      byte[] damagedContent = content.clone();
      damagedContent[index] ^= 1;
      Files.write(path.resolve("identity"), damagedContent);
      reopenDirectory();
      assertThat(directory.getStoreId()).as("byte %d", index).isNull();
    }
  }

  @Test
  void remembersDamageAcrossRestartAndKeepsEveryCopy() throws IOException {
    for (String fileName : List.of("second", "third")) {
      directory.recordDamage(new DataDamagedException("checksum mismatch"));
      reopenDirectory();
      assertThat(directory.getStoreId()).isNull();
      assertThat(directory.getClusterId()).isEqualTo(CLUSTER_ID);
      assertThat(createStores(fileName)).isNotEqualTo(storeId);
    }
    assertThat(listStoreFiles(path.resolve("journal"))).containsExactly("third");
    assertThat(listStoreFiles(path.resolve("damaged/1/journal"))).containsExactly("first");
    assertThat(listStoreFiles(path.resolve("damaged/2/state"))).containsExactly("second");
  }

  @Test
  void makesCopyUsableUnderNewStoreIdAfterInterruptedMove() throws IOException {
    directory.recordDamage(new DataDamagedException("checksum mismatch"));
    Path copyPath = Files.createDirectories(path.resolve("damaged/1"));
    Files.move(path.resolve("journal"), copyPath.resolve("journal"));
    UUID secondStoreId = createStores("second");
    closeDirectory();
    directory = NodeDirectory.open(copyPath, "node-0");
    assertThat(directory.getClusterId()).isEqualTo(CLUSTER_ID);
    assertThat(directory.getStoreId()).isNotNull().isNotIn(storeId, secondStoreId);
  }

  @Test
  void needsSpaceOfDamagedCopyOnlyWhenSpaceIsLow() throws IOException {
    directory.recordDamage(new DataDamagedException("checksum mismatch"));
    createStores("second");
    NodeSettings settings = new NodeSettings();
    settings.diskReserveBytes = 1;
    assertThat(directory.needsSpaceOfDamagedCopies(settings)).isFalse();
    settings.diskReserveBytes = Files.getFileStore(path).getUsableSpace() / 2;
    assertThat(directory.needsSpaceOfDamagedCopies(settings)).isTrue();
  }

  @Test
  void keepsDamagedCopyWhilePartitionLacksTwoRunningReplicas() throws IOException {
    directory.recordDamage(new DataDamagedException("checksum mismatch"));
    createStores("second");
    directory.reclaimDamagedCopies(createMap(2, true));
    directory.reclaimDamagedCopies(createMap(1, false));
    assertThat(path.resolve("damaged/1/state/first")).exists();
    directory.reclaimDamagedCopies(createMap(1, true));
    assertThat(path.resolve("damaged/1")).doesNotExist();
    assertThat(path.resolve("journal/second")).exists();
  }

  @ParameterizedTest
  @CsvSource({"journal, node-1", "state, node-1", "journal, node-0", "state, node-0"})
  void refusesStoreOfAnotherDirectoryUnchanged(String name, String owner) throws IOException {
    Path otherStore = createOtherDirectory(owner).resolve(name);
    closeDirectory();
    swapDirectories(path.resolve(name), otherStore);
    assertThatThrownBy(this::reopenDirectory)
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("holds the %s of node '%s'", name, owner);
    swapDirectories(path.resolve(name), otherStore);
    reopenDirectory();
    assertThat(directory.getStoreId()).isEqualTo(storeId);
  }

  @Test
  void refusesStoreOfAnotherNodeWithoutIdentity() throws IOException {
    swapDirectories(path.resolve("state"), createOtherDirectory("node-1").resolve("state"));
    Files.delete(path.resolve("identity"));
    assertThatThrownBy(this::reopenDirectory).hasMessageContaining("of node 'node-1'");
  }

  @Test
  void refusesItsOwnStoresInEachOthersDirectories() throws IOException {
    swapDirectories(path.resolve("journal"), path.resolve("state"));
    assertThatThrownBy(this::reopenDirectory).hasMessageContaining("journal holds the state of");
  }

  @Test
  void refusesVolumeOfAnotherProgramUnchanged() throws IOException {
    Path volumePath = moveJournalToVolume();
    swapDirectories(volumePath, Files.createDirectory(otherPath.resolve("application")));
    Files.createFile(volumePath.resolve("table"));
    assertThatThrownBy(this::reopenDirectory).hasMessageContaining("mount that volume");
    assertThat(volumePath.toFile().list()).containsExactly("table");
  }

  @Test
  void refusesLinkToJournalOfRunningNode() throws IOException {
    Path copyPath = otherPath.resolve("copy");
    FileOperations.copyTree(path, copyPath);
    FileOperations.deleteTree(copyPath.resolve("journal"));
    Files.createSymbolicLink(copyPath.resolve("journal"), path.resolve("journal"));
    assertThatThrownBy(() -> NodeDirectory.open(copyPath, "node-0"))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("journal is in use by another process");
  }

  @Test
  void givesOwnerFilesToStoresOfEarlierRelease() throws IOException {
    byte[] current = new NodeIdentity(CLUSTER_ID, "node-0", storeId).encode();
    byte[] earlier = Arrays.copyOf(current, current.length - 1);
    ByteBuffer.wrap(earlier).putInt(Checksums.computeChecksum(earlier, 4, earlier.length - 4));
    Files.write(path.resolve("identity"), earlier);
    Files.delete(path.resolve("journal/owner"));
    Files.delete(path.resolve("state/owner"));
    reopenDirectory();
    assertThat(directory.getStoreId()).isEqualTo(storeId);
    assertThat(StoreOwner.decode(path, Files.readAllBytes(path.resolve("state/owner"))))
        .isEqualTo(new StoreOwner(CLUSTER_ID, "node-0", "state", storeId));
    assertThat(NodeIdentity.readFile(path.resolve("identity")).hasOwnerFiles()).isTrue();
  }

  @Test
  void deletesStoresWhoseCreationDidNotEnd() throws IOException {
    directory.recordDamage(new DataDamagedException("checksum mismatch"));
    for (int attempt = 0; attempt < 3; attempt++) {
      directory.resetStores();
      Files.createFile(directory.getJournalPath().resolve("partial"));
      reopenDirectory();
    }
    createStores("second");
    assertThat(path.resolve("damaged").toFile().list()).containsExactly("1");
    assertThat(listStoreFiles(path.resolve("damaged/1/journal"))).containsExactly("first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesStateFromItsVolume(boolean interrupted) throws IOException {
    Path volumePath = moveStateToVolume();
    directory.recordDamage(new DataDamagedException("checksum mismatch"));
    if (interrupted) {
      Files.createDirectories(path.resolve("damaged/1/state.tmp/values"));
      Files.move(path.resolve("journal"), path.resolve("damaged/1/journal"));
      Path source = Files.createDirectories(volumePath.resolve("damaged/1.tmp"));
      Files.move(volumePath.resolve("first"), source.resolve("first"));
      reopenDirectory();
    }
    createStores("second");
    assertThat(listStoreFiles(volumePath)).containsExactly("second");
    assertThat(directory.listDamagedCopies()).hasSize(1);
    assertThat(path.resolve("damaged/1/state/first")).exists();
    assertThat(path.resolve("damaged/1/state/values/values-00001")).hasContent("value");
  }

  @Test
  void keepsStateOnItsVolumeIfItCannotBeCopied() throws IOException {
    Path volumePath = moveStateToVolume();
    Files.createSymbolicLink(volumePath.resolve("unreadable"), Path.of("/proc/self/mem"));
    for (String fileName : List.of("second", "third")) {
      directory.recordDamage(new DataDamagedException("checksum mismatch"));
      createStores(fileName);
    }
    assertThat(path.resolve("damaged/1/state")).isSymbolicLink();
    assertThat(path.resolve("damaged/1/state/values/values-00001")).hasContent("value");
    assertThat(path.resolve("damaged/2/state/second")).exists();

    FileOperations.deleteTree(path.resolve("damaged"));
    assertThat(directory.listDamagedCopies())
        .singleElement()
        .asString()
        .endsWith("state/damaged/1");
    directory.reclaimDamagedCopies(createMap(1, true));
    assertThat(volumePath.resolve("damaged/1")).doesNotExist();
  }

  /** Returns a map whose only partition has the first incarnations of two nodes in sync. */
  private static ClusterMap createMap(long secondaryIncarnation, boolean secondaryUp) {
    List<Member> inSync = List.of(new Member(1, 1), new Member(2, 1));
    ClusterMap map = new ClusterMap(1);
    map.applyUpdate(
        new MapUpdate(
            0,
            1,
            1,
            List.of(createNode(1, 1, true), createNode(2, secondaryIncarnation, secondaryUp)),
            List.of(
                new PartitionConfig(
                    0,
                    1,
                    1,
                    inSync.getFirst(),
                    inSync,
                    List.of(0, 1, 2),
                    PartitionConfig.NO_NODE,
                    false,
                    0,
                    false))));
    return map;
  }

  private static NodeInfo createNode(int id, long incarnation, boolean up) {
    return new NodeInfo(
        id,
        "node-" + id,
        new Address("127.0.0.1", 0),
        "host-" + id,
        "",
        incarnation,
        up,
        NodeInfo.Lifecycle.ACTIVE);
  }

  private UUID createStores(String fileName) throws IOException {
    directory.resetStores();
    Files.createFile(directory.getJournalPath().resolve(fileName));
    Files.createFile(directory.getStatePath().resolve(fileName));
    UUID newStoreId = directory.assignStoreId(CLUSTER_ID);
    directory.markStoresComplete();
    return newStoreId;
  }

  private static List<String> listStoreFiles(Path store) {
    return Arrays.stream(store.toFile().list())
        .filter(name -> !List.of("owner", "tenure.lock").contains(name))
        .toList();
  }

  private void swapDirectories(Path first, Path second) throws IOException {
    Path temporary = Files.move(first, otherPath.resolve("swapped"));
    Files.move(second, first);
    Files.move(temporary, second);
  }

  /** Creates the stores of another data directory, and returns its path. */
  private Path createOtherDirectory(String nodeName) throws IOException {
    Path otherNodePath = otherPath.resolve("node");
    try (NodeDirectory other = NodeDirectory.open(otherNodePath, nodeName)) {
      other.resetStores();
      Files.createFile(other.getJournalPath().resolve("other"));
      Files.createFile(other.getStatePath().resolve("other"));
      other.assignStoreId(CLUSTER_ID);
      other.markStoresComplete();
    }
    return otherNodePath;
  }

  private Path moveStateToVolume() throws IOException {
    Path volumePath = Files.move(path.resolve("state"), otherPath.resolve("state-volume"));
    Files.createSymbolicLink(path.resolve("state"), volumePath);
    Files.createDirectory(volumePath.resolve("values"));
    Files.writeString(volumePath.resolve("values/values-00001"), "value");
    reopenDirectory();
    return volumePath;
  }

  private Path moveJournalToVolume() throws IOException {
    Path volumePath = Files.move(path.resolve("journal"), otherPath.resolve("volume"));
    Files.createSymbolicLink(path.resolve("journal"), volumePath);
    reopenDirectory();
    return volumePath;
  }

  private void reopenDirectory() throws IOException {
    closeDirectory();
    directory = NodeDirectory.open(path, "node-0");
  }
}
