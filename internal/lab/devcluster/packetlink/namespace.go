package packetlink

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/cluster"
)

const threadNamespacePath = "/proc/thread-self/ns/net"

// namespace is a network namespace, and a thread in it that starts its processes.
type namespace struct {
	file  *os.File
	tasks chan func()
}

func createNamespace() (*namespace, error) {
	n := &namespace{tasks: make(chan func())}
	created := make(chan error)
	go n.serveTasks(created)
	if err := <-created; err != nil {
		return nil, fmt.Errorf("create network namespace: %w", err)
	}
	return n, nil
}

// serveTasks leaves its thread locked, so that the thread ends with it.
func (n *namespace) serveTasks(created chan<- error) {
	runtime.LockOSThread()
	if unix.Gettid() == os.Getpid() {
		// The main thread never ends. While it is locked here, another one runs the goroutine.
		defer runtime.UnlockOSThread()
		retried := make(chan error)
		go n.serveTasks(retried)
		created <- <-retried
		return
	}
	err := unix.Unshare(unix.CLONE_NEWNET)
	if err == nil {
		n.file, err = os.Open(threadNamespacePath)
	}
	if created <- err; err == nil {
		for task := range n.tasks {
			task()
		}
	}
}

func (n *namespace) close() {
	close(n.tasks)
	_ = n.file.Close()
}

// RunInSite calls task in site's namespace. Sockets that it creates stay there, but goroutines that it starts do not.
func (l *Link) RunInSite(site cluster.Site, task func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	previous, err := os.Open(threadNamespacePath)
	if err != nil {
		return err
	}
	defer previous.Close()
	if err := unix.Setns(int(l.namespaces[site].file.Fd()), unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("enter the namespace of site %s: %w", site, err)
	}
	defer func() {
		if err := unix.Setns(int(previous.Fd()), unix.CLONE_NEWNET); err != nil {
			panic(fmt.Sprintf("leave the namespace of site %s: %v", site, err))
		}
	}()
	return task()
}

// Dial connects from site to a TCP address whose host is an IP address.
func (l *Link) Dial(ctx context.Context, site cluster.Site, address string) (conn net.Conn, err error) {
	err = l.RunInSite(site, func() (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, "tcp", address)
		return err
	})
	return conn, err
}

// Listen opens a TCP listener on a free port of site's address.
func (l *Link) Listen(site cluster.Site) (listener net.Listener, err error) {
	err = l.RunInSite(site, func() (err error) {
		listener, err = net.Listen("tcp", GetAddress(site).String()+":0")
		return err
	})
	return listener, err
}

// StartCommand starts command in site's namespace. It is killed when the link is closed or this process ends.
func (l *Link) StartCommand(site cluster.Site, command *exec.Cmd) error {
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	started := make(chan error)
	l.namespaces[site].tasks <- func() { started <- command.Start() }
	return <-started
}
