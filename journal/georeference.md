# The position and projection of a map

## Problem

GDAL 3.6.2 opened exported and summarized grids upside down, at 0,0, if they came from GeoTIFF or ESRI ASCII. A projection without an
EPSG code was dropped, a compound system lost its vertical part, and `--output x.tif` wrote CSV or NetCDF.

## What GDAL reads from NetCDF

Measured with GDAL 3.6.2, on a file whose `x` and `y` have `axis`:

| Grid mapping variable | Reference system | `GeoTransform` is used |
|---|---|---|
| `crs_wkt` or `spatial_ref` with WKT | Found | Yes |
| The same with `EPSG:32614`, or `epsg_code` | None | With `spatial_ref` |
| `srid = urn:ogc:def:crs:EPSG::32614`, also compound | Found | No |
| `srid` beside any `spatial_ref` | That of `spatial_ref` | Yes |

A grid that is rotated or one cell wide has no usable coordinates, so it needs `GeoTransform`, and therefore WKT.

## Options

- **Load GDAL, or libgeotiff with PROJ.** That handles every system, but the portable builds have neither, and workers with other
  databases would describe one file differently, so that `summarize` would refuse their members. Not built.
- **Keep the raw GeoTIFF keys.** Exact from GeoTIFF to GeoTIFF, but no help for NetCDF, or for a NetCDF source. Not built.
- **Translate keys and CF parameters to WKT with one table** (chosen). EPSG codes stay codes: `srid` in NetCDF, keys in GeoTIFF. Other WKT goes
  into a GeoTIFF as GDAL itself stores it, in the citation `ESRI PE String`. PROJ is loaded only for an EPSG code beside `GeoTransform`.

GeoTIFF wants to know whether a code is geographic. The range 4000 to 4999 is not enough (6318 is NAD83(2011), and 4484 is projected), so the source has
the ranges of the EPSG dataset.

`axis` is added at the export, not by the readers. So stored runs gain it, and the coordinates of a resumed run stay equal to the old ones.

`tests/test_maps.py` compares four outputs with the member's file for 59 grids: values, three corners in WGS 84, and the vertical code.

A rotated pole as WKT 1 with a PROJ4 extension, as older GDAL wrote it, was not recognized. It is WKT 2.

## Cost

About 400 lines of translation. A custom vertical system, and a unit that overrides that of an EPSG code, are still lost.

A sparse GeoTIFF without a nodata value is now read as GDAL reads it. A file that a model never closed, although it exited with status 0,
has the same bytes as a dry sparse map, and is no longer refused.
