//! A disk that fails. It intercepts the system calls of one thread and its children with seccomp, which needs no privileges.

#![expect(unsafe_code, reason = "seccomp's notifications have no safe wrapper")]

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use libc::*;
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operation {
    Read,
    Write,
    Truncate,
    Synchronize,
    Link,
    Rename,
    Remove,
    DropCache,
}

/// The first argument of each is a descriptor, except that of `linkat`, whose third is.
const SYSTEM_CALLS: [(c_long, Operation); 12] = [
    (SYS_pread64, Operation::Read),
    (SYS_write, Operation::Write),
    (SYS_writev, Operation::Write),
    (SYS_pwrite64, Operation::Write),
    (SYS_ftruncate, Operation::Truncate),
    (SYS_fsync, Operation::Synchronize),
    (SYS_fdatasync, Operation::Synchronize),
    (SYS_linkat, Operation::Link),
    (SYS_renameat, Operation::Rename),
    (SYS_renameat2, Operation::Rename),
    (SYS_unlinkat, Operation::Remove),
    (SYS_fadvise64, Operation::DropCache),
];

/// A system call on a file or directory of the disk.
#[derive(Clone, Debug)]
pub struct Event {
    pub operation: Operation,
    pub path: PathBuf,
    pub metadata: fs::Metadata,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Response {
    Succeed,
    /// With `EIO`. A synchronization reports that only once, and its file's content then exists only in the cache.
    Fail,
    /// The policy is asked again.
    Stall,
}

type Policy = Box<dyn FnMut(&Event) -> Response + Send>;

pub struct Disk {
    directory: tempfile::TempDir,
    policy: Mutex<Policy>,
    /// Those that have succeeded, in order.
    pub events: Mutex<Vec<Event>>,
    /// The files whose cached content is not on the disk.
    lost_files: Mutex<Vec<File>>,
}

impl Disk {
    pub fn new() -> io::Result<Self> {
        let (policy, events, lost_files) =
            (Mutex::new(Box::new(|_: &_| Response::Succeed) as _), vec![].into(), vec![].into());
        Ok(Self { directory: tempfile::tempdir_in(std::env::temp_dir().canonicalize()?)?, policy, events, lost_files })
    }

    pub fn path(&self) -> &Path {
        self.directory.path()
    }

    pub fn set_policy(&self, policy: impl FnMut(&Event) -> Response + Send + 'static) {
        *self.policy.lock() = Box::new(policy);
        self.events.lock().clear();
    }

    /// Returns what the disk has for `path`.
    pub fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        let inode = path.metadata()?.ino();
        let is_lost = self.lost_files.lock().iter().any(|file| get_inode(file) == inode);
        if is_lost { Ok(b"lost".into()) } else { fs::read(path) }
    }

    /// Runs `test` in a runtime whose threads use this disk.
    pub fn run_test(&self, test: impl AsyncFnOnce() -> anyhow::Result<()> + Send) -> anyhow::Result<()> {
        std::thread::scope(|scope| {
            let (sender, receiver) = mpsc::channel();
            let thread = scope.spawn(move || {
                sender.send(install_filter()?)?;
                tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(test())
            });
            if let Ok(listener) = receiver.recv() {
                let mut requests = Vec::new();
                while !thread.is_finished() {
                    requests.extend(receive_request(&listener));
                    requests.retain(|request| !self.answer_request(&listener, request));
                }
            }
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    /// Returns false if the request stalls.
    fn answer_request(&self, listener: &OwnedFd, request: &seccomp_notif) -> bool {
        let seccomp_data { nr: number, args: arguments, .. } = request.data;
        let operation = SYSTEM_CALLS.iter().find(|call| call.0 == c_long::from(number)).expect("it is filtered").1;
        let link = PathBuf::from(format!(
            "/proc/self/fd/{}",
            arguments[if operation == Operation::Link { 2 } else { 0 }] as c_int
        ));
        let mut response = Response::Succeed;
        if let (Ok(path), Ok(metadata)) = (link.read_link(), link.metadata())
            && path.starts_with(self.path())
        {
            let event = Event { operation, path, metadata };
            response = self.policy.lock()(&event);
            let mut lost_files = self.lost_files.lock();
            match (response, operation) {
                (Response::Stall, _) => return false,
                (Response::Fail, Operation::Synchronize) => lost_files.extend(File::options().write(true).open(link)),
                (Response::Succeed, Operation::DropCache | Operation::Truncate)
                    if operation == Operation::DropCache || arguments[1] == 0 =>
                {
                    for file in lost_files.extract_if(.., |file| get_inode(file) == event.metadata.ino()) {
                        file.set_len(0)
                            .and_then(|()| file.set_len(event.metadata.len()))
                            .expect("the file is writable");
                    }
                }
                _ => {}
            }
            self.events.lock().extend((response == Response::Succeed).then_some(event));
        }
        let (error, flags) =
            if response == Response::Fail { (-EIO, 0) } else { (0, SECCOMP_USER_NOTIF_FLAG_CONTINUE as _) };
        let answer = seccomp_notif_resp { id: request.id, val: 0, error, flags };
        // SAFETY: the request takes a pointer to this type.
        unsafe { ioctl(listener.as_raw_fd(), SECCOMP_IOCTL_NOTIF_SEND, &raw const answer) };
        true
    }
}

fn get_inode(file: &File) -> u64 {
    file.metadata().expect("the file is open").ino()
}

fn install_filter() -> io::Result<OwnedFd> {
    let create_instruction = |code: u32, jt: usize, k: u32| sock_filter { code: code as u16, jt: jt as u8, jf: 0, k };
    let mut filter = vec![create_instruction(BPF_LD | BPF_W | BPF_ABS, 0, 0)];
    for (index, (number, _)) in SYSTEM_CALLS.iter().enumerate() {
        filter.push(create_instruction(BPF_JMP | BPF_JEQ | BPF_K, SYSTEM_CALLS.len() - index, *number as u32));
    }
    filter.extend(
        [SECCOMP_RET_ALLOW, SECCOMP_RET_USER_NOTIF].map(|action| create_instruction(BPF_RET | BPF_K, 0, action)),
    );
    let program = sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // SAFETY: `program` and `filter` outlive the call, which returns a new descriptor.
    unsafe {
        prctl(PR_SET_NO_NEW_PRIVS, 1 as c_ulong, 0 as c_ulong, 0 as c_ulong, 0 as c_ulong);
        match syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &raw const program) {
            ..0 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as c_int)),
        }
    }
}

/// Waits for at most 5 ms.
fn receive_request(listener: &OwnedFd) -> Option<seccomp_notif> {
    let mut descriptor = pollfd { fd: listener.as_raw_fd(), events: POLLIN, revents: 0 };
    // SAFETY: both pointers are valid for their calls, and the kernel requires a request of zeros.
    unsafe {
        let mut request: seccomp_notif = std::mem::zeroed();
        let is_ready = poll(&raw mut descriptor, 1, 5) > 0 && descriptor.revents & POLLIN != 0;
        (is_ready && ioctl(descriptor.fd, SECCOMP_IOCTL_NOTIF_RECV, &raw mut request) == 0).then_some(request)
    }
}
