// Command screens measures what an app's user waits for: a screen of 20 images, requested at once. It uploads the
// images, loads screens in an open loop, and prints one line for each second in which screens began.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"maps"
	random "math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/client"
)

const (
	imagesPerScreen = 20
	screenTimeout   = 10 * time.Second
)

// interval has the screens that began in one second.
type interval struct {
	waits     []time.Duration
	failures  int
	lastError string
}

func main() {
	var options client.Options
	pflag.StringSliceVar(&options.URLs, "url", nil, "gateways of the nearest site, or a load balancer")
	pflag.StringSliceVar(&options.FallbackURLs, "fallback-url", nil, "gateways of the other site")
	pflag.StringVar(&options.Token, "token", "", "token for the uploads")
	isPlain := pflag.Bool("plain", false, "send each request once, to --url only, as a browser does")
	imageCount := pflag.Int("images", 2000, "images to upload")
	imageSize := pflag.Int("size", 100_000, "bytes per image")
	rate := pflag.Float64("rate", 10, "screens per second")
	duration := pflag.Duration("duration", time.Minute, "length of the load")
	pflag.Parse()
	if *isPlain {
		options.MaxAttempts, options.DisableDirectReads, options.DisableHedging = 1, true, true
	}
	store, err := client.New(options)
	if err != nil {
		log.Fatal(err)
	}
	ids, err := uploadImages(store, *imageCount, *imageSize)
	if err != nil {
		log.Fatal(err)
	}
	intervals := loadScreens(store, ids, *rate, *duration)
	fmt.Println("unix_time screens failed median_ms max_ms error")
	for _, second := range slices.Sorted(maps.Keys(intervals)) {
		result := intervals[second]
		slices.Sort(result.waits)
		fmt.Println(second, len(result.waits), result.failures, result.waits[len(result.waits)/2].Milliseconds(), slices.Max(result.waits).Milliseconds(), result.lastError)
	}
}

func uploadImages(store *client.Client, count, size int) ([]client.ID, error) {
	ids, content := make([]client.ID, count), make([]byte, size)
	_, _ = rand.Read(content)
	uploads, ctx := errgroup.WithContext(context.Background())
	uploads.SetLimit(imagesPerScreen)
	for index := range ids {
		uploads.Go(func() error {
			info, err := store.Put(ctx, bytes.NewReader(content), "image/jpeg")
			ids[index] = info.ID
			return err
		})
	}
	return ids, uploads.Wait()
}

func loadScreens(store *client.Client, ids []client.ID, rate float64, duration time.Duration) map[int64]interval {
	intervals := map[int64]interval{}
	var mutex sync.Mutex
	var screens sync.WaitGroup
	end := time.Now().Add(duration)
	for arrival := time.Now(); arrival.Before(end); arrival = arrival.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second))) {
		time.Sleep(time.Until(arrival))
		screens.Go(func() {
			err := loadScreen(store, ids)
			mutex.Lock()
			defer mutex.Unlock()
			result := intervals[arrival.Unix()]
			result.waits = append(result.waits, time.Since(arrival))
			if err != nil {
				result.failures, result.lastError = result.failures+1, err.Error()
			}
			intervals[arrival.Unix()] = result
		})
	}
	screens.Wait()
	return intervals
}

// loadScreen relies on the client to verify each image's checksum.
func loadScreen(store *client.Client, ids []client.ID) error {
	ctx, cancel := context.WithTimeout(context.Background(), screenTimeout)
	defer cancel()
	var reads errgroup.Group
	for range imagesPerScreen {
		reads.Go(func() error {
			image, err := store.Get(ctx, ids[random.IntN(len(ids))])
			if err != nil {
				return err
			}
			defer image.Close()
			_, err = io.Copy(io.Discard, image)
			return err
		})
	}
	return reads.Wait()
}
