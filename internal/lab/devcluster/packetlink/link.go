// Package packetlink joins two network namespaces, one for each site, by an emulated link that carries IP packets.
//
// Unlike package link, it leaves TCP to the kernel, so slow start, loss recovery and congestion control are real.
// Packets have at most 1,500 bytes, and every connection uses CUBIC. It needs root and the ip command. The namespaces
// have no names, so they disappear with the last process that uses them.
package packetlink

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	mtu        = 1500
	deviceName = "link0"
)

// ErrUnsupported means that this process cannot create the link. Tests skip on it.
var ErrUnsupported = errors.New("the packet link needs root, /dev/net/tun and the ip command")

// GetAddress returns the address at which the other site reaches site.
func GetAddress(site cluster.Site) netip.Addr {
	return netip.AddrFrom4([4]byte{192, 0, 2, 1 + byte(site)})
}

// Link is a running link. Its arrays are indexed by site, for a direction by the sending one.
type Link struct {
	namespaces [2]*namespace
	devices    [2]*os.File
	directions [2]direction
	forwarders sync.WaitGroup
}

// Open creates the namespaces and starts to forward packets.
func Open(conditions Conditions) (*Link, error) {
	l := &Link{}
	l.SetConditions(conditions)
	for site := range cluster.Site(2) {
		if err := l.openSite(site); err != nil {
			l.Close()
			if errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist) || errors.Is(err, exec.ErrNotFound) {
				return nil, fmt.Errorf("%w: %w", ErrUnsupported, err)
			}
			return nil, err
		}
	}
	for site := range cluster.Site(2) {
		l.forwarders.Go(func() { l.directions[site].forwardPackets(l.devices[site], l.devices[site.GetPeer()]) })
	}
	return l, nil
}

func (l *Link) openSite(site cluster.Site) (err error) {
	if l.namespaces[site], err = createNamespace(); err != nil {
		return err
	}
	return l.RunInSite(site, func() (err error) {
		if l.devices[site], err = createDevice(); err != nil {
			return err
		}
		// The device's queue is long, so that only the emulator drops packets. A locked algorithm cannot be replaced
		// through TCP_CONGESTION.
		command := exec.Command("ip", "-batch", "-")
		command.Stdin = strings.NewReader(fmt.Sprintf(`link set lo up
link set %[1]s mtu %[2]d txqueuelen 30000 addrgenmode none up
address add %[3]s/32 dev %[1]s
route add %[4]s dev %[1]s congctl lock cubic
route replace local %[3]s dev %[1]s table local congctl lock cubic
route replace local 127.0.0.1 dev lo table local congctl lock cubic
`, deviceName, mtu, GetAddress(site), GetAddress(site.GetPeer())))
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("configure the namespace of site %s: %w: %s", site, err, output)
		}
		return nil
	})
}

// createDevice returns a TUN device without offloads, from which each read yields one packet.
func createDevice() (*os.File, error) {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, _ := unix.NewIfreq(deviceName) // fails only for a name that is too long
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(fmt.Errorf("create TUN device: %w", err), unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), deviceName), nil
}

// SetConditions applies to the packets that are sent from now on.
func (l *Link) SetConditions(conditions Conditions) {
	for site := range l.directions {
		l.directions[site].setConditions(conditions, conditions.CutFrom[site])
	}
}

// GetCounters returns the totals since Open, by sending site.
func (l *Link) GetCounters() [2]Counters {
	return [2]Counters{l.directions[0].getCounters(), l.directions[1].getCounters()}
}

// Close removes the link, and kills the commands that StartCommand has started.
func (l *Link) Close() {
	for site, device := range l.devices {
		if device != nil {
			_ = device.Close()
		}
		if l.namespaces[site] != nil {
			l.namespaces[site].close()
		}
	}
	l.forwarders.Wait()
}
