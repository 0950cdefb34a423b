"""Builds the shipped examples against the checkout's client, and runs a PostgreSQL server on BASE_PORT+50."""
import pwd
from lib_cluster import *

POSTGRES_PORT = BASE_PORT + 50
POSTGRES_DIRECTORY = sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1]
POSTGRES_USER: dict[str, Any] = {"user": "nobody", "group": pwd.getpwnam("nobody").pw_gid} if os.getuid() == 0 else {}


def get_jdbc_url(port: int) -> str:
    return f"jdbc:postgresql://127.0.0.1:{port}/postgres?user=postgres&sslmode=disable"


def create_example_command(class_name: str, *arguments: str) -> list[str]:
    driver = sorted(glob.glob(os.path.expanduser("~/.m2/repository/org/postgresql/postgresql/*/*.jar")))[-1]
    class_path = f"{get_class_path()}:{driver}"
    if not os.path.exists("examples"):
        subprocess.run([find_jdk() + "/bin/javac", "--release", "17", "-nowarn", "-proc:none", "-cp", class_path, "-d", "examples",
                        *glob.glob(CHECKOUT + "/integrations/examples/src/main/java/io/tenure/examples/*.java")], check=True)
    return [find_jdk() + "/bin/java", "-Xmx300m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow", "-cp", f"examples:{class_path}", f"io.tenure.examples.{class_name}", *arguments]


def run_sql(statement: str, check: bool = True) -> str:
    return subprocess.run([POSTGRES_DIRECTORY + "/psql", "-h", "127.0.0.1", "-p", str(POSTGRES_PORT), "-U", "postgres", "-XAtc", statement],
                          capture_output=True, text=True, check=check, timeout=60).stdout.strip()


def start_postgres() -> None:
    os.mkdir("postgres", 0o700)
    if POSTGRES_USER:
        shutil.chown("postgres", "nobody")
    subprocess.run([POSTGRES_DIRECTORY + "/initdb", "-D", "postgres", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--no-sync"],
                   check=True, capture_output=True, **POSTGRES_USER)
    start_process("postgres", [POSTGRES_DIRECTORY + "/postgres", "-D", "postgres", "-p", str(POSTGRES_PORT), "-k", "", "-h", "127.0.0.1"],
                  **POSTGRES_USER)
    assert wait_until(lambda: run_sql("SELECT 1", check=False) == "1", 60), read_log("postgres")
