package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	random "math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/client"
)

const (
	imagesPerScreen = 20
	// warmupDuration fills the caches and opens connections, at half of the rate.
	warmupDuration = 5 * time.Second
	screenTimeout  = 10 * time.Second
)

// screenInterval has the screens that began in one second.
type screenInterval struct {
	waits     []time.Duration
	failures  int
	lastError string
}

type screenOptions struct {
	client                client.Options
	isPlain               bool
	imageCount, imageSize int
	rate                  float64
	duration              time.Duration
}

func newScreensCommand() *cobra.Command {
	var o screenOptions
	command := &cobra.Command{
		Use: "screens", Short: "Measure the wait for a screen of 20 images, requested at once", Args: cobra.NoArgs,
		Long: "Upload images, load screens of 20 in an open loop, and print one line for each second in which screens began.",
		RunE: func(command *cobra.Command, _ []string) error {
			return measureScreens(command.Context(), o, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&o.client.URLs, "url", nil, "gateways of the nearest site, or a load balancer")
	flags.StringSliceVar(&o.client.FallbackURLs, "fallback-url", nil, "gateways of the other site")
	flags.StringVar(&o.client.Token, "token", "", "token for the uploads")
	flags.BoolVar(&o.isPlain, "plain", false, "send each request once, to --url only, as a browser does")
	flags.IntVar(&o.imageCount, "images", 2000, "images to upload")
	flags.IntVar(&o.imageSize, "size", 100_000, "bytes per image")
	flags.Float64Var(&o.rate, "rate", 10, "screens per second")
	flags.DurationVar(&o.duration, "duration", time.Minute, "length of the load")
	return command
}

func measureScreens(ctx context.Context, o screenOptions, output io.Writer) error {
	if o.imageCount < 1 || o.imageSize < 1 || o.rate <= 0 {
		return fmt.Errorf("--images is %d, --size %d and --rate %g, expected positive values", o.imageCount, o.imageSize, o.rate)
	}
	if o.isPlain {
		o.client.MaxAttempts, o.client.DisableDirectReads, o.client.DisableHedging = 1, true, true
	}
	store, err := client.New(o.client)
	if err != nil {
		return err
	}
	ids, err := uploadImages(ctx, store, o.imageCount, o.imageSize)
	if err != nil {
		return err
	}
	loadScreens(ctx, store, ids, o.rate/2, warmupDuration)
	fmt.Fprintln(output, "unix_time screens failed median_ms max_ms error")
	intervals := loadScreens(ctx, store, ids, o.rate, o.duration)
	for _, second := range slices.Sorted(maps.Keys(intervals)) {
		result := intervals[second]
		slices.Sort(result.waits)
		fmt.Fprintln(output, second, len(result.waits), result.failures, result.waits[len(result.waits)/2].Milliseconds(), slices.Max(result.waits).Milliseconds(), result.lastError)
	}
	return nil
}

func uploadImages(ctx context.Context, store *client.Client, count, size int) ([]client.ID, error) {
	ids, content := make([]client.ID, count), make([]byte, size)
	_, _ = rand.Read(content)
	uploads, ctx := errgroup.WithContext(ctx)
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

func loadScreens(ctx context.Context, store *client.Client, ids []client.ID, rate float64, duration time.Duration) map[int64]screenInterval {
	intervals := map[int64]screenInterval{}
	var mutex sync.Mutex
	var screens sync.WaitGroup
	end := time.Now().Add(duration)
	for arrival := time.Now(); arrival.Before(end) && ctx.Err() == nil; arrival = arrival.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second))) {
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
